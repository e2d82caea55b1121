# Sweeping a second author brought the first one's swept text back

Found by a tester of the core. Fixed where the second author is an agent, and open where it is a person.

**How it showed.** A checking agent reverts a drafting agent's run. The drafter is swept, and then the checker. The drafter's text showed again, and a resume of the first sweep said `complete` and left it.

**Cause.** A take-back left out a run that stood taken back, and so wrote nothing. The resume took the lift of the checker's revert for a reviewer's decision to restore the run.

**Fix.** A run that only other agents hold is taken back too, by its edits as a target of their own. So the take-back's undo leaves the agents' reverts, and their lifts leave the take-back. A lift is no longer read as a decision to restore.

**Still open.** A take-back relies on a person's revert. If that person is taken back, the run returns. The first sweep then reads as `pending`, and a resume or a second take-back mends it.
Treating people as agents would write a second revert wherever a reviewer has taken back a run before sweeping, and undoing their own revert would then no longer restore it.

**Cost.** Such a revert has `whole: false`, so History calls it a revert of part of a run.

**Tests.** `sweep_of_a_second_agent_restores_the_first.py` and `retract-sync/tests/take_backs.rs`. Open: `review_second_take_back_restores_the_first_author.py`.
