# writing-13: Ctrl-Z in typed bold killed redo

Found by the tester of writing in the browser.

**Cause.** Her own undo was taken for a colleague's race, and the mend emptied the redo stack.

**Fix.** An undo is no race, and no mend empties that stack.

**Test.** `web/tests/undoing.test.ts`, under this bug's name.
