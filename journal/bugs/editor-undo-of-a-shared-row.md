# Ctrl-Z of a new row split its table

Found by a tester of the editor. Ada added a row, Ben typed in it, and Ada undid. His words became a bare line, and the rows below showed as raw text.

**Cause.** Ctrl-Z takes only its user's own characters, and the row's bars were hers.

**Fix.** `editor/markup/undoneRows.ts` gives such words new bars at once, as part of the undo. A redo brings the first bars back and takes the new ones away.

**Test.** "Ctrl-Z of a new row leaves a colleague's words in a row" in `web/tests/cells.test.ts`.
