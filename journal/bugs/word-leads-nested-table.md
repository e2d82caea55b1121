# A table in a cell

**Found** by the tester of Word files, as a lead. It cut its outer table in two in the Markdown view.

**Cause.** Lines were grouped by their innermost table.

**Fix.** They are grouped by the outermost, and each inner row is a line of its cell.

**Test.** `tests/bugs/word_nested_table_breaks_the_markdown_view.py`
