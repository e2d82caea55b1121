# A row that starts late had its amounts under the wrong heading

- **Found by** the tester of Word files. With `w:gridBefore`, a balance of 900 read as an item.
- **Cause.** Only merges and replies knew of the skipped columns. The view and the editor counted cells from the left, and the editor stretched a short row over the whole width.
- **Fix.** A cell has `skipped`. The Markdown view has empty cells there, which take no words, and a table within a cell says `(no cell)` and `(merged with left)`. The editor leaves both ends of a row free.
- **Tests.** `a_row_that_starts_late_has_its_cells_under_their_headings`, and one of that name in `web/tests/word.test.ts`.
