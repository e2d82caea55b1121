# reverts-3

- **Found by** the tester of the fixes for [paragraphs](../paragraphs.md). A revert left a table's cell without any line.
- **Cause.** A new paragraph was turned past the cell's last line end, which could then be deleted.
- **Fix.** No edit is turned at the end of a cell, note or header (`rules/turns.rs`).
- **Test.** `tests/bugs/revert_takes_a_cell_out_of_its_table.py`.
