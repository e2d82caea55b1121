# A Word clause that moved into another list went on counting in its old one

- **Found by** the tester of the clients. A schedule's 1.2, moved behind the body's 1.2, read 1.1, and the untouched schedule began at 2.
- **Cause.** A paragraph's end holds its list, and moves with it.
- **Fix.** The layout works out a moved paragraph's list from its neighbours, and an export writes that into its properties. See [the design](../word-moves-between-lists.md).
- **Tests.** `word_clause_moved_to_another_list_keeps_its_old_count.py` and `word_moves_between_lists.py`. Two more guard against what an earlier fix broke:
  `word_move_to_another_list_drops_a_section_break.py` and `word_revert_after_a_move_to_another_list_leaves_an_empty_clause.py`.
- **Cost.** None for an edit or a revert. A read of a document with moves takes one more pass over its lines.
