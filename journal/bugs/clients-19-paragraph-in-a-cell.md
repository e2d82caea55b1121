# clients-19

**Found** by the tester of the clients. Their new paragraph in a cell of a Markdown table landed in the next cell.

**Cause.** New lines were put at the start of the block after them.

**Fix.** Lines that look like the cell before them are put at its end.

**Test.** `tests/bugs/word_their_paragraph_lands_in_the_next_markdown_cell.py`
