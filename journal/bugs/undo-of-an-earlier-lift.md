# The undo of a take-back does nothing after a later lift of the same edits

Open. Found by the author of [the fix for shared reverts](two-authors-shield-a-revert.md), with random steps against a model: 5 of 120 stories of 12 steps. It is older than that fix.

**How it shows.** An agent reverts a run and is taken back. A second does the same and is taken back too. Undoing the first take-back leaves the run showing.
With a shared revert, it takes an undo and a redo of the other author's take-back in between.

**Cause.** The undo of a lift writes the lift's level plus one, and the later lift is already higher.

**Not tried.** It could pass levels that only lifts wrote, as `level_after_waiver` did in 27212e00. The undo of a late copy of a keyed take-back must then not pass a redo.

**Test.** `review_undo_of_an_earlier_lift_does_nothing.py`.
