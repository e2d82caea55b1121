# A quiet server does not notice that its disk hangs (core-9)

- **Found by** the tester of the core.
- **Showed:** it stayed `ready`, and requests that were passed to it got no answer.
- **Cause:** only commits were timed, and nothing is committed before its document has loaded.
- **Fix:** when no load has ended for half a second, the server commits an empty record. Loads are not timed themselves, since on a busy server they queue behind snapshots. So a disk that hangs only on reads still goes unnoticed.
- **Test:** `core_quiet_server_misses_its_hung_disk.py`
