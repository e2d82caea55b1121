# Two typists in one word held each other's half-typed letters

**Found by** the judge of generated drafting. One lawyer types `contain ` before `purpose` while a colleague puts `privacy ` there.
A revert of the first lost `privacy`, or left scraps such as `pdefect`, `confideInternal` and `stock-base`. e710879b lost no word in that story.

| Cause | Fix |
| --- | --- |
| A row's keys from before a colleague's key counted as old text, so its later keys "changed" a word that was its own | A key judges its whole row as one, and a later edit takes that word as finished (`rules/rows.rs`) |
| A colleague's claim was passing only while one value spanned the caret | It is passing whenever a blank at the caret would give another claim (`rules/judging.rs`) |
| A blank after a claimed word could be a plain key, and ended no claim | It is judged in full |
| Claims inherited the covers of a colleague's passing ones | Not from within the row |
| A repair took any next change of a run for the next key, and any word that a colleague saw for written | A word is passing if it stood only between two keys at one caret (`repairs/lives.rs`) |
| A hold of a replacement kept the first letters of a word that was being typed | The repair shows that word whole |
| A soft space that came to stand at a caret doubled the blank that the typist had in mind | Its pin is outgrown, and the peer releases it |

Three more lost words had causes of their own. A space that had turned soft, or one typed after a colleague's edit, was not read as parting two words.
Text that a reverted run wrote was read as having shown. A retyped letter was placed before the old one, and so not mended.

The release of that pin at first joined words in plain typing (`974253`): a row that went on among hidden text seemed to begin in its middle. Fresh seeds showed it in 2 of 1,500 stories.
The pin is now released only if the row plainly began there, or a colleague has since written what follows.

**Tests:** the stories in `retract-traffic/tests/stories.txt`.

**Cost:** a blank key reads back over its word's operations, and a key in a colleague's word is judged twice.

**In vain:** keeping every key, and not only letters, before a word that a colleague had overwritten. A report in a worn document then read twice as much.
