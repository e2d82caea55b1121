# A complete sweep left steps of its author standing, or overruled another reviewer

Found by a tester of the core, at 223dd08.

**How it showed.** With no fault. Eve undid Ben's revert and reverted again: the sweep brought the run back. Her revert of three runs stayed whole because Ben had also reverted one. Her settlements stayed.

**Cause.** Each step was judged alone, and lifted whole or not at all.

**Fix.** The engine works out for each target what the highest level of anyone else's step says, and lifts the author's last step on just the targets that stand otherwise. Settlements are targets too.

**Test.** `sweep_misses_steps_of_its_author.py`.
