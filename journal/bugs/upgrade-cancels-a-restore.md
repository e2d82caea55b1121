# Each new number of the edit rules cancelled saved restores

- **Found by** a tester of the operator's tools.
- **How it showed.** A reviewer took back an author `until` a time, which rightly left a later restore. After an upgrade, or a
  rebuild from the earlier release's backups, a server cancelled that restore in the reviewer's name. A fee of 100 became 900.
- **Cause.** A revert of release 0.5.0 knows no restores, so servers finish its work. They told such a revert by "its rules are not
  the present ones", which holds for every release but the newest.
- **Fix.** Only rules before 5 count as that. The number is fixed, so no later one matters. Servers of 492499d6 and f89a2b2c
  still ask the old question, so at their format levels a revert or an undo bears their number.
- **Tests.** `a_restore_that_a_revert_saw_and_left_stands_under_the_rules_of_every_release_with_restores`,
  `upgrade_old_server_cancels_a_saved_restore.py`.
- **Cost.** None.
