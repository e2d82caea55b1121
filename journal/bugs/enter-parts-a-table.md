# Enter and pasted rows parted a table

**Found by** a tester of the editor. The rows below fell out of the table, or a `--- | ---` row showed.

**Cause.** Enter wrote a bare line end beside the row. Only one kind of paste, a table from HTML with the caret in a row, lost its rule line. Markdown, the editor's own copies, and a paste over whole rows did not.

**Fix** (`markup/tableRows.ts`). Enter adds a row. One last filter sees every edit: lines that it has put among rows become rows, and blank lines and rule lines go. That replaces the paste's own special case.

**Tests.** `web/tests/cells.test.ts`: five clipboards at seven places, with both line ends. **Cost.** Two look-ups of a row for each edit.
