# A disk that turns read-only hangs drains and stale reads

- **Found by** a reader who checked the code against the system's manuals.
- **Showed:** the drain of such a server never ended, since it could load none of its documents.
- **Cause:** files were opened for writing even to be read. And a write that is refused is tried again for ever, with every later load behind it.
- **Fix:** only the log and its witness are opened for writing. Loads pass a job that is blocked.
- **Test:** `operate_read_only_disk_hangs_reads_and_drain.py`, and two in `recovery.rs` of `retract-store`.
- **Cost:** none.
