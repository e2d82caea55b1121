# A Word document's view that is sent back can misplace rows and numbers

The first three are open, and no fix was tried. The last two are fixed, except fixes2-5 in a rewrite that also moves unchanged lines, which has no test. The second tester of the fixes found them, and read the causes from the code.

| How it shows | Cause | Test |
| --- | --- | --- |
| fixes2-3: with half the numbered clauses left out, the rest read `1. 1. Fees` | `is_numbered` counts against the old numbers | `word_rewrite_with_fewer_clauses_doubles_numbers.py` |
| fixes2-4: swapped or added rows land in other cells | `in_cells` pairs lines by position | `word_rewrite_puts_rows_into_other_cells.py` |
| fixes2-9: without one row, the next is split if it shares its words | Perhaps the scores of `in_staying_rows` | `word_rewrite_without_a_row_shifts_cells.py` |
| fixes2-5: a clause that is moved past a table and reworded loses its number | Perhaps the bounds that `by_number` got in d83493a2 | `word_rewrite_moved_clause_loses_its_number.py` |
| fixes2-8: a live reference becomes typed digits if its new wording is that of a typed one | `was_typed`, from the same commit | `word_rewrite_like_a_typed_citation_loses_its_reference.py` |
