# Sweeping a second author brings the first one's swept text back

Open. Found by a tester of the core. A resume of the first sweep now mends it.

**How it shows.** A checker, agent or person, reverts a drafting agent's run. The drafter is swept, and then the checker. The drafter's text shows again. A resume of the first sweep also said `complete` and left it.

**Cause.** A take-back leaves out a run that stands taken back, and so writes nothing. The resume took the lift of the checker's revert for a reviewer's decision to restore the run.

**Fixed in part.** A lift is no longer read as a decision to restore. The first sweep reads as `pending`, and a resume or a second take-back mends it.

**A fix that was undone.** A run that only other agents held was taken back too, by its edits as a target of their own. A tester of the last fixes found four faults that it caused.

| How it showed | Cause | Test |
| --- | --- | --- |
| A sweep overturned a lawyer's settlement `keep`, and left words that nobody wrote, unmarked | The new target held all the run's edits, also those that a person had spared | `sweep_overturns_a_persons_keep.py` |
| A take-back that changed no text marked a lawyer's later edit as a place | All that was done since the first revert counted against the second | `review_take_back_marks_a_later_edit.py` |
| Both sweeps were undone, and the first one's undo stayed `failed` | The step that put back the checker's revert was read as a new decision on a run of the sweep | `sweep_undo_fails_on_a_revert_that_was_put_back.py` |
| An agent got 403 for the undo of its own take-back | That now named a run on which the checker's revert stood | `review_agent_cannot_undo_its_own_take_back.py` |

Patches for the last two were written and never run. The first is worse than the old bug, which a resume mends, so the rule was taken out.

**Tests,** marked as open: `sweep_of_a_second_agent_restores_the_first.py`, `review_second_take_back_restores_the_first_author.py`, and one in `retract-sync/tests/take_backs.rs`.
The first also requires that the resume and the undo are right.
