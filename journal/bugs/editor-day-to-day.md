# Small faults of the editor in a day's work

Found by a tester of the editor. None loses text, and none has a cost. `web/tests/details.test.ts` tests them, unless the row says otherwise.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A long deletion could not be read in Compare | It was cut at 240 characters | It is whole |
| Exchanged versions showed no party or date | All have the name `sent` or `received` | They are called by their party (`word.test.ts`) |
| A comment whose value was retyped left no mark | An empty range has nothing to colour | A pin |
| Comments left the margin at 1280 pixels | The margin had one width | A narrower one, down to a page of 620 pixels |
| History called a restore "part of a run" | A listed revert did not say that it was one | `restores` (`versions.test.ts`) |
| Ticking Spare changed no count, and a new preview unticked it | The counts are of whole runs, and the tick was part of the preview | The button counts what it spares, and the page keeps the tick |
| An import's warning stayed over other documents | Warnings had no document | This one has. No test. |
| **Accept** broke within its word, and a button read "Take back 0 changes" | | It does not shrink (no test), and the other says that the text stays (`choices.test.ts`) |
| A phone cut the title short, and had no headings, bold or undo | Those had only keys | The title takes two lines, and **More** has them |
| Tab in a table's last cell left the page | | It adds a row (`cells.test.ts`), or in a Word file goes to the line below |
| A typist saw her own cursor as a colleague's | Her other tabs and last connection are clients like any | Her own author has no cursor |
| A pasted link lost its `doc` at sign-in | Only its token was read | It is read as a route |
| A click on a button of a comment's card could do nothing. Continuous integration found it. | The press made the card active, which moved it from under the pointer | It becomes active at the click (`drafts.test.ts`) |
| A bad pattern said "Replaced 0 matches" | | It says that it is not valid |

**Not reproduced,** in one try each on 0.6.0: the label flickering during ten seconds of typing with two of three holders killed, and History dropping "Undone by" from a restore after a later revert of its run.
