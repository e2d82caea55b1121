# operate-2: one failed read erased intact edits

Also the suspect: one failed read of a blob at the start.

**Showed.** After one EIO, `restore` replaced a document by the backup's older one, and a laptop lost its offline edits.

**Cause.** Any read error counted as damage, and the next snapshot replaced the bytes.

**Fix.** Each read is tried four times. What still fails is told apart from a bad checksum (`Stored::unreadable`). `restore` then appends
to the log and replaces nothing. Files with bad bytes get a hard link, `damaged-NAME`, before anything replaces them, since a copy would
lack exactly what cannot be read. A blob is moved aside. A peer keeps such a copy's bytes in place and reads them again at each load: see known-1.

**Tests.** `a_read_that_fails_a_few_times_is_no_damage`, `an_older_backup_never_replaces_a_snapshot_that_cannot_be_read`,
`a_blob_that_cannot_be_read_outlives_its_replacement`, and both `operate_read_error_*.py`.

**Costs.** Files that are set aside stay until someone deletes them. Setting aside needs a file system with hard links.
