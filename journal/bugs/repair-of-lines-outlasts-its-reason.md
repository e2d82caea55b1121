# A kept line end outlasted its reason

- **Found by** the tester of reverts, after the fix of reverts-4. A split stayed with all runs taken back, and a restore was inexact.
- **Cause.** The repair depended only on the edits of the line end and its two sides, and not on the deletion or move that had brought those together.
- **Fix.** It also needs each run's first and last such edit.
- **Tests.** `revert_of_a_split_and_a_move_leaves_the_split.py`, `revert_repair_of_a_raced_join_outlasts_a_restore.py`.
