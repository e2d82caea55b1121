# word-3

**Found** by the tester of Word files. Moving a clause tore the last cell off its table.

**Cause.** The outline took a cell with a small number for a page number, and skipped an empty one.

**Fix.** A Word clause takes in the wordless cells that end its table.

**Test.** `tests/bugs/word_clause_leaves_its_tables_last_cell.py`
