# A Word clause that moved into another list went on counting in its old one (clients3-11)

- **Found by** the tester of the clients. A schedule's 1.2, moved behind the body's 1.2, read 1.1, and the untouched schedule began at 2.
- **Cause.** A paragraph's end holds its list, and moves with it.
- **Open.** A fix gave the moved paragraphs new ends, with the new list's as models, and was undone. A tester found that an end holds the section break and all of the paragraph's format too, so a landscape section was lost.
  The new end also belonged to the mover, so the revert of an added sub-clause left an empty numbered paragraph. A fix needs a way to change a paragraph's list and keep its end, which the stored form lacks.
- **Guards.** `word_move_to_another_list_drops_a_section_break.py` and `word_revert_after_a_move_to_another_list_leaves_an_empty_clause.py`.
- **Test.** `word_clause_moved_to_another_list_keeps_its_old_count.py`, which is expected to fail.
