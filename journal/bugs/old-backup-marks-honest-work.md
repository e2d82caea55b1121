# Restoring an old backup into one server marks honest work (operator-5)

- **Found by** the tester of the operator's tools, and again by CI.
- **Showed:** an edit that all servers had held at the revocation became `unauthorized`.
- **Cause:** the restored record of growth ended at the backup, and passed for what was held at the revocation.
- **Fix:** the record notes which operations servers brought as the copy caught up. A stint whose first unheld operation is among them is theirs to judge.
  The note is an entry that stands twice, which e710879b reads as true, so the format stays.
- **Tried in vain:** dropping the record at the first slice from a server, once the backup had been judged. If the slice came before the cluster's time did,
  the record stayed: 19 of 30 runs failed on a busy machine.
- **Test:** `operate_old_backup_marks_honest_work.py`, `a_restored_copy_leaves_what_its_backup_lacks_to_the_servers_that_bring_it`
