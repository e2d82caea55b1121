# `verify` and `backup` pass a folder without its roster (operator-8)

- **Found by** the tester of the operator's tools.
- **Showed:** both exited with 0, and the backup lacked the revocations.
- **Cause:** a missing roster was read as an empty one.
- **Fix:** documents without a roster are damage, unless a restore put them there.
- **Test:** `operate_deleted_roster_passes_verify.py`
