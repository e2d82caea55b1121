# A rewritten view of a Word document changed what its writer had left alone

The tester of the clients left one sub-clause out of a real contract's view, and 37,000 characters were retyped and three tables lost.
The other rows came from deleting and moving seeded lines and rows of three real contracts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Half a contract was retyped | A deleted `(b)` was paired with a `(b)` of another level, however far away | It pairs only between the lines that stay around it, and never with a line that keeps its own number |
| A clause that moved past a paired line was retyped | Pairs cut the text into parts that were compared alone | Moves are made first, unless they shift cells |
| A typed `Annex 1` became a reference, and 848 characters were retyped | A deleted paragraph's reference took any place with its words | It takes none where those words were typed before |
| A moved clause left a bare number | It took the empty paragraph below it along, as in Markdown, and a new one was written | Empty paragraphs stay, unless the new place needs them |
| A row that was left out stayed, empty | Its empty paragraphs were kept, and a flat comparison cannot tell two empty cells apart | They go with their cell. A table loses whole rows, if as many lines fit that way. |
| The Markdown view lacked a row's last cell | Cells were counted by their lines | They are counted by the row |

**What the fix broke.** Its tester found two faults, and both are fixed. A reference became digits if its new words read like a typed citation, so a setting now counts as typed only if it has not become more common (`word_rewrite_like_a_typed_citation_loses_its_reference.py`).
A clause that was moved and reworded lost its number, so it is now moved first, unless the same text also moves unchanged lines (`word_rewrite_moved_clause_loses_its_number.py`).

**Tests.** `retract-prose/tests/word_rewrites.rs`, `word_rewrite_without_an_item_pulls_in_other_clauses.py` and `word_rewrite_leaves_empty_rows_and_clauses.py`.

**Cost.** Finding lost rows takes up to two million comparisons of lines for a table. A larger one is compared as flat text, as is one whose cells gain or lose paragraphs.
