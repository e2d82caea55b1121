# Sweeping a second author brings the first one's swept text back

Fixed, but for the cases under "What remains". Found by a tester of the core.

**How it shows.** A checker, agent or person, reverts a drafting agent's run. The drafter is swept, and then the checker. The drafter's text shows again. A resume of the first sweep also said `complete` and left it.

**Cause.** A take-back leaves out a run that stands taken back, and so writes nothing. The resume took the lift of the checker's revert for a reviewer's decision to restore the run.

**The first fix, in part.** A lift is no longer read as a decision to restore. The first sweep reads as `pending`, and a resume or a second take-back mends it.

**A fix that was undone.** A run that only other agents held was taken back too, by its edits as a target of their own. A tester of the last fixes found four faults that it caused.

| How it showed | Cause | Test |
| --- | --- | --- |
| A sweep overturned a lawyer's settlement `keep`, and left words that nobody wrote, unmarked | The new target held all the run's edits, also those that a person had spared | `sweep_overturns_a_persons_keep.py` |
| A take-back that changed no text marked a lawyer's later edit as a place | All that was done since the first revert counted against the second | `review_take_back_marks_a_later_edit.py` |
| Both sweeps were undone, and the first one's undo stayed `failed` | The step that put back the checker's revert was read as a new decision on a run of the sweep | `sweep_undo_fails_on_a_revert_that_was_put_back.py` |
| An agent got 403 for the undo of its own take-back | That now named a run on which the checker's revert stood | `review_agent_cannot_undo_its_own_take_back.py` |

Patches for the last two were written and never run. The first is worse than the old bug, which a resume mends, so the rule was taken out.

**Fix.** History did not record the first take-back, so the second had nothing to plan from. The first now writes a *join* (`retract-text/src/joins.rs`): a revert with no level, which names the runs and the reverts that hold them.
Only the planning of lifts reads it, as if it had written those levels. The lift of the checker's revert then turns nothing, so the lawyers' settlements and marks stay as they are. The undo of a join is a lift of it.

Two other designs were dropped on paper. A real repeat of the level would be read by reports, repairs and the edit policy, and an older peer's undo of it would lift the checker's revert.
A note in the take-back's own change would need a count of its undos, which a step of its own has already.

**Compared** with the earlier build on real peers, in random stories of 18 steps: drafts, corrections, reverts of runs and passages with choices, settlements, undos, take-backs, sweeps, previewed sweeps and their undos.
Texts, marks and statuses were compared after each step, up to the first difference. A text differed only at a take-back, which now kept a swept run away.

**Cost.** No format and no replicated rule changed. A sweep writes two small changes in a document where others had reverted all the author's runs, and History shows one as "found nothing to take back".
A take-back of whoever joined lists the join among its `lifts`.

**What remains.** The run returns as before, and a resume mends that, if:

- the cancelled revert was made with `original` or a person's `keep`. Holding its level would keep those choices in force, and `original` hides others' corrections.
- the two take-backs race, or an earlier release made either.
- one person made both the revert and the first take-back, and is taken back for a time that holds only the revert.

**A bug that the fix brought,** found by a tester of it. A join makes each such run a revert with two holders, so it inherits [racing take-backs](racing-take-backs.md): each lift writes a level by what its own side sees.
If the joining sweep's undo races the undo of the checker's sweep, the run shows and no repeat mends it. If it races the checker's sweep, the run stays away until that is resumed. The earlier build passed both.
A cure would be a replicated rule that counts lifts, and none was tried. The fix stays, since the old bug took plain use, and this takes two reviewers on both sides of a cut. `sweep_undo_races_the_undo_of_its_checker.py` is marked as open.

**Another, fixed,** found by the same tester. An `original` that had been undone and redone went on hiding a lawyer's word after its author was taken back. The join yielded only to a choice of its own level or above,
and the redo revives one of a lower level. It now yields to any choice of a cancelled revert, but an agent's `keep`. So the run also returns if that choice had been released since. Test: `sweep_keeps_a_redone_choice_of_its_author.py`.

**Tests.** `sweep_holds_runs_that_others_reverted.py`, `sweep_of_a_second_agent_restores_the_first.py`, `review_second_take_back_restores_the_first_author.py`, and one in `retract-sync/tests/take_backs.rs`.
The second also requires that the resume and the undo are right.
