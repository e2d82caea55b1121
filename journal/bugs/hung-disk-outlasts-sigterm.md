# SIGTERM does not end a server whose disk hangs (core-10)

- **Found by** the tester of the core.
- **Showed:** it still ran a minute later.
- **Cause:** it waited for the disk's threads without a limit.
- **Fix:** it waits 4 s, and then ends as if killed.
- **Test:** `core_hung_disk_outlasts_sigterm.py`
