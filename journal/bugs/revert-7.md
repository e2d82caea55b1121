# revert-7

- **Found by** the tester of the main job. The revert of a move carried off a clause that a lawyer had added after the moved one.
- **Cause.** Her Enter went before the moved line end, and so inside the move.
- **Fix.** It goes after that end and after the move's closing marker (`rules/sections.rs`). See [the design](../paragraphs.md).
- **Test.** `tests/bugs/revert_of_a_move_carries_off_a_new_clause.py`, and `crates/retract-traffic/tests/paragraphs.rs`.
- **Cost.** None.
