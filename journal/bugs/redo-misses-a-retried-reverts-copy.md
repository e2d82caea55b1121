# The redo of a take-back or a restore left a retried revert standing

- **Found by** the tester of the core. It came with [reverts that need no quorum](../reverts-need-no-quorum.md).
- **How it showed.** A keyed revert was tried on both sides of a cut. A colleague took its author back, and undid that. After the heal the redo said `reverted` and changed nothing.
- **Cause.** The take-back had seen one copy, and a redo writes only what its step wrote. Servers cancel the other copies of a cancelled step, but did so only for a take-back or restore itself.
- **Fix.** A line of undos counts as the decision that it began with (`decision_against`). A redo cancels the copies that it holds in its own change, so its receipt is right. Servers cancel one that arrives later, in the name of that first decision. In the redo's name it would have counted as an undo of the revert, and outlasted the redo.
- **Tests.** `core_redone_take_back_misses_a_retried_revert.py`, and `the_redo_of_a_take_back_or_a_restore_cancels_every_copy_of_a_revert` in the simulator.
- **Cost.** Nothing. The redo has one more level for each copy, which every release reads.

The tester of the fixes found the same gap in the revert of a retried restore: its preview was empty and `changed` false, since a server cancelled the other copy afterwards.
That revert, and a restore's Ctrl-Z, now cancel every copy that they hold. `fixes_revert_of_a_retried_restore_denies_its_change.py` and `the_revert_or_ctrl_z_of_a_retried_restore_says_what_it_does` show it.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `core_redone_take_back_misses_a_retried_revert.py`.
