# A restore lost to a late copy, and outlasted its run (reviewing-r1, r2, r4, r5)

Fixed, but for r2. The tester of the fixes to reviewing found them. All came with [making a restore a revert](../restore-is-a-revert.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The first try of a keyed revert overturned a saved restore at the heal | Only an undo of one copy ended the others | So does a restore or a take-back | `reviewing_late_copy_overturns_a_restore.py` |
| A run's revert left its restore, if that came late or the run was named by its ends | Restores were looked up once, and only for whole runs | A span takes those inside it, and a server cancels a late one | `reviewing_revert_of_a_run_leaves_its_restore.py` |
| Ctrl-Z of a restore lifted a reviewer's revert | It was a full undo | It only cancels | `reviewing_ctrl_z_of_a_restore_lifts_a_revert.py` |

**Open.** A run's redline does not show its restore, so that cannot be accepted, and a sparing sweep cancels it: `reviewing_sparing_sweep_cancels_an_accepted_restore.py`. Sparing it with its run would count an unseen change as accepted.
