# K50: two restylings of one word that met late merged as characters

Known from the design of hidden marks. Two italics gave `__Fees__`, which is bold.

**Cause.** A tab mends only races with its own recent restyling. It forgot that at a reload, its 10 s could run out while its peer was cut off, and the mending was a part of the page.

**Fix.** The mending belongs to the open document (`sync/screen.ts`), so it also runs after the user has gone home, and for what a closed tab left. Restylings are found again in the stored outbox.
The 10 s start when the tab is saved and in touch again, and a document that was left stays open until they end.

**Cost.** That socket stays for 10 s after a restyling, or until a partition heals.

**Test.** `web/tests/racing.test.ts`, and `known.test.ts` for the first row below.

| What is left | Why |
| --- | --- |
| Both browsers are closed, or have lost the text in a crash, before the two edits meet | Only peers are there, and they merge characters. A fix would be a replicated rule that reads Markdown, under a new format level. It was not tried. A later reader's tab cannot mend it, since it would also undo a deliberate `__`. |
| An agent deletes one mark of a pair | The API promises an agent exactly the text that it wrote, and a stream writes the second mark later. The lone mark shows, and a key deletes it. |
| Bold and italics overlap within one word | Markdown's marks must nest. HTML could say it, but is never interpreted. The word keeps its letters. |
