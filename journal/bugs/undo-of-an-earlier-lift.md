# The undo of a take-back did nothing after a later lift of the same edits

Found by the author of [the first try for shared reverts](two-authors-shield-a-revert.md), with random steps against a model: 5 of 120 stories of 12 steps. It was older than that try.

**How it showed.** An agent reverts a run and is taken back. A second does the same and is taken back too. Undoing the first take-back left the run showing.
Likewise a reviewer's undo of their own revert did nothing, if someone had undone it before and had been taken back.

**Cause.** An undo wrote its step's level plus one, and a lift was already higher.

**Fix.** The same as for [shared reverts](two-authors-shield-a-revert.md). The undo of a lift makes its step count again, and turns the targets that then stand otherwise.
A plain undo passes levels that only lifts and cancelled steps wrote. The undo of a late copy has the count of the first undo, so it passes no redo.

**Tests.** `review_undo_of_an_earlier_lift_does_nothing.py`, and `retract-sync/tests/take_backs.rs`.
