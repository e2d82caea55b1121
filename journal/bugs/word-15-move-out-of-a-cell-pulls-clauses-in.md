# word-15

**Found** by the tester of Word files. Moving a cell's last line pulled three clauses into the cell.

**Cause.** The layout guessed from the order which lines had moved. Moving those three into the cell gives the same order.

**Fix.** The engine says what each move took.

**Test.** `tests/bugs/word_move_out_of_a_cell_pulls_clauses_in.py`
