# editor-20: History and receipts said what did not happen

With the page's side of editor-13 and editor-17.

| Fault | Fix |
| --- | --- |
| An undo under other reverts was "restored" | History says "undid the revert of". The receipt asks the peer whether other reverts hold parts. |
| "The place is marked again" when it was not | Said only if the peer lists the place |
| An undo was "Undone by" a later reviewer | History names the author of the entry that undoes it. The API's `undone_by` still names whoever last set the state. |
| Counts came from the preview | A run that was open, or whose text moved, is "the run by" its author |
| A sweep's failed undo read as restored after a reload | The peer's progress now gives the failure |
| "Original: nothing" in a long passage | A side that the peer does not give is not drawn |
| Any run labelled "Import" got the import's warning | The import is also the run that took no time |
| A sweep showed no places to read | It counts them |
| The loser of two choices or settlements had a false receipt | The receipt shows the peer's `outvoted`, and keeps that of the first reply |

Tests: `editor-20` in web/tests/receipts.test.ts, the undo of a sweep in confirming.test.ts, and `editor-13` and `editor-17` in racing.test.ts.
Cost: an undo reads the runs that it names, up to 100.

One half of editor-1 was the page's too: a selection of a whole paragraph did not take in what a colleague typed at its end, so the cut
tore their sentence. It now does (`grown` in web/src/editor/carry.ts, and `editor-1` in racing.test.ts).
