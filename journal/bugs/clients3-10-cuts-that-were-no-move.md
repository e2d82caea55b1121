# Cuts and pastes of whole lines and sentences that were no move

Found by the tester of the clients (clients3-10, 14, 4 and 3). 0.5.0 has them all. After each, a revert left an agent's words in the pasted text.
With the first, a colleague's racing word also stayed behind, and two moves showed twice.

| What was cut | Cause | Fix |
| --- | --- | --- |
| A list item or heading, without its line end | Only the cut's text was judged, and that has neither a line end nor a capital and a stop. | A person's cut of all the words of a line moves (`Half::empties_line`). Its neighbours are those that showed when it was made, so erasing the empty line first changes nothing. |
| A clause, pasted in another tab that had typed before | Only runs that began before the paster's were searched. | The person's other runs are searched too, for a cut that is newer than the paster's last 50 keys. |
| Text whose line ends are not the first line's, or all of a CRLF file | The paste got the first line's ends, and so was another text. | The page remembers its last copy, and a paste of that gets its own ends back. After a reload it does not. |
| A sentence from amid emphasis | The copy has marks that the cut did not take. | The paste goes as two requests in one step of Ctrl-Z: the cut's text, and then the marks. |
| The last sentence of an emphasis, without its space | The cut wrote the closing mark again before the space, and the peer moves only a cut that does nothing but delete. With `~~` the peer also saw no end of a sentence. | The cut goes as two requests too: the mark, and then the deletion. `~` closes a sentence as `*` does. |
| A clause that another tab pastes before it shows the cut | The paste was a copy. | It waits for the cut, as one with a Word note did, but only while its words are still on that tab's screen. After 5 s, or offline, it is a copy, and a notice says so. |

**Not chosen.** Telling an item by its number, which a Word item and a plain heading lack. Letting an agent's bare lines move, or a copy whose original is deleted later:
equal values in two cells of a table would then be taken for a move.

**Tests.** `itemCuts.test.ts`, `twoTabs.test.ts` and `styledCuts.test.ts` in `web/tests`.

**Cost.** A paste that finds no cut looks through the newest 256 runs once more. No format changes.
