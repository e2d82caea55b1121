# A rewrite of a Word document moved values, and dropped or made numbers (clients-13, 14, 15, 22)

Fixed. The tester of the clients found them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two new values landed in one cell | Cells were compared as flat text, so line ends were deleted and written | A table that keeps its count of lines is compared cell by cell |
| `2. [Reserved]` lost its number | A replacement across a line end kept the later paragraph's mark | Each new line keeps the mark of the old one in its place, or of the one whose number it bears |
| `2 routers` in item 2 became `routers` | A bare `2` was always taken for the item's number | It is only if the quote had the number too |
| A typed `2 days` became a cross-reference | Four agreeing characters made it the old field | A whole word beside it must agree, or it must cite a clause of this text |

**Tests.** `retract-prose/tests/word_rewrites.rs`, `word_rewrite_shifts_values_between_cells.py`, `word_rewrite_drops_its_clauses_number.py`, `word_replacement_loses_its_first_word.py` and `word_typed_number_becomes_a_reference.py`.

**What the fix broke.** Its tester found that `of the Agreement` cost a reference its field, that `2 Fees are waived` doubled a number that is printed bare, and that a clause could take a deleted neighbour's level.
All three are fixed: `word_rewrite_turns_a_reference_into_typed_digits.py`, `word_replacement_doubles_its_clauses_number.py`, `word_rewrite_gives_a_clause_its_deleted_neighbours_level.py`.

**Failed try.** Bounding a table by the line ends around it failed on the second seed, since an emptied cell reads like a new blank paragraph. The words around it bound it now.

**Cost.** A rewrite of several lines makes one more pass over the text. Cells that are compared singly take their quotation marks from that cell alone.

**Left.** A rewrite that adds or deletes paragraphs within cells is still compared as flat text.
