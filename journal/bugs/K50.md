# K50: two restylings of one word that met late merged as characters

Known from the design of hidden marks. Two italics gave `__Fees__`, which is bold.

**Cause.** A tab mends only races with its own recent restyling. It forgot that at a reload, its 10 s could run out while its peer was cut off, and the mending was a part of the page.

**Fix.** The mending belongs to the open document (`sync/screen.ts`), so it also runs after the user has gone home, and for what a closed tab left. Restylings are found again in the stored outbox.
The 10 s start when the tab is saved and in touch again, and a document that was left stays open until they end.

**Cost.** That socket stays for 10 s after a restyling, or until a partition heals.

**Test.** `web/tests/racing.test.ts`, and `retract-text/src/tests/restyling.rs`.

**With both browsers closed** only peers are there. That was thought to need a replicated rule that reads Markdown. It needs only a repair, as for raced lines (`rules/raced_marks.rs`): a server that holds two
concurrent edits which each wrote just a pair of marks hides the first of each two if they are the same, or the later pair if they cross. A tab that sees the race picks the same characters. The repair
needs both edits, so the revert of either leaves the other's style. It reads the text of each raced stretch of operations once more.

| What is left | Why |
| --- | --- |
| With both browsers closed, one removes a style while the other extends it | A lone mark shows, and a key deletes it. |
| An agent deletes one mark of a pair | The API promises an agent exactly the text that it wrote, and a stream writes the second mark later. The lone mark shows, and a key deletes it. |
| Bold and italics overlap within one word | Markdown's marks must nest. HTML could say it, but is never interpreted. The word keeps its letters. |
