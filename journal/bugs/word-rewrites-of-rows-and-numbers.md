# A Word document's view that was sent back misplaced rows and numbers

The second tester of the fixes found the first five. The last showed when real contracts were rewritten to try these fixes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| fixes2-4: swapped or added rows landed in other cells | A Markdown view's tables were flattened to lines, and the cells guessed again | Tables and rows are paired first (`layout/rows.rs`). Lost rows are deleted, the others moved, and each cell is compared alone (`page/cells.rs`). A new row, column or table gets 409. | `word_rewrite_puts_rows_into_other_cells.py` |
| fixes2-9: without one row, the next was split | The same | The same | `word_rewrite_without_a_row_shifts_cells.py` |
| fixes2-3: with half the clauses left out, the rest read `1. 1. Fees` | A view was known only by having most of the old numbers | It is also known if more of its clauses have their number than lack it | `word_rewrite_with_fewer_clauses_doubles_numbers.py` |
| fixes2-5: a clause that was moved past a table and reworded lost its number | It was deleted and written anew | It is moved first, also after other moves and to a table's edge | `word_rewrite_moved_clause_loses_its_number.py` |
| fixes2-8: a live reference became typed digits | `was_typed` | A setting counts as typed only if it has not become more common | `word_rewrite_like_a_typed_citation_loses_its_reference.py` |
| A reworded line lost its typed `(B)`, and an automatic `(B)` was doubled | The first line with a number used it up | A line is of the kind whose words it shares | `word_rewrite_takes_a_typed_number_for_an_automatic_one.py` |

`word_some_rewrite_misplaces_a_cell.py` is the seeded test of the kind.

**Tried in vain.** Plain splices in cells: the engine takes a line that is deleted in one place and written in another for a move, and it then stayed in its old cell. Such a line's words and end are now two steps.

**Cost.** A rewrite with tables makes four more passes over the text. A note or reference that it takes from one cell to another is not moved. Text with a new table, which used to become paragraphs, is refused.

**Left.** The plain text and the `numbered` view have no cells, so their tables, and a table within a cell, are still paired line by line.
