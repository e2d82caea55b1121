# Restoring an old backup into one server marks honest work (operator-5)

- **Found by** the tester of the operator's tools.
- **Showed:** an edit that all servers had held at the revocation became `unauthorized`.
- **Cause:** the restored record of growth ended at the backup, and passed for what was held at the revocation.
- **Fix:** once the backup's own content has been judged, the record is dropped when the copy catches up from another server.
- **Test:** `operate_old_backup_marks_honest_work.py`
