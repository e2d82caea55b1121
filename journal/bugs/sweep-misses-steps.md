# A complete sweep left steps of its author standing, or overruled another reviewer

Found by a tester of the core, at 223dd08.

**How it showed.** With no fault. Eve undid Ben's revert and reverted again: the sweep brought the run back. Her revert of three runs stayed whole because Ben had also reverted one. Her settlements stayed.

**Cause.** Each step was judged alone, and lifted whole or not at all.

**Fix.** The engine works out for each target what the highest level of anyone else's step says, and lifts the author's last step on just the targets that stand otherwise. Settlements are targets too.

**Test.** `sweep_misses_steps_of_its_author.py`.

**Second try.** The fix's tester swept, undid the sweep and swept again: nothing was lifted, since the undo counted as another reviewer's wish. Counting every undo of an undo as the first step would overrule
a reviewer who redoes by hand. So a lift now bears a mark, and only its undo stands for the step that it puts back. `sweep_again_lifts_nothing.py`.

The lift of an undo stands for the step that it puts back in the same way. If two authors made the same revert, a sweep of each still leaves it, as the API's page says: a sweep that finds nothing to lift writes nothing.

A second tester found the same after undo, redo and undo, so the whole line of undos is now followed: `revert_of_author_after_redo_lifts_nothing.py`.

**Not a fault.** If a third person undoes a lift and the author is then taken back anew, the revert is lifted again. That was checked on a real peer. The dry run lists it in `lifts`, and a run that someone brought back goes again in the same way.
A resumed sweep leaves both alone.
