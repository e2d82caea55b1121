# operate-2: one failed read erased intact edits

Also the suspect: one failed read of a blob at the start.

**Showed.** After one EIO, `restore` replaced a document by the backup's older one, and a laptop lost its offline edits.

**Cause.** Any read error counted as damage, and the next snapshot replaced the bytes.

**Fix.** Each read is tried four times. What still fails is told apart from a bad checksum (`Stored::unreadable`). `restore` then appends
to the log and replaces nothing. Files with bad bytes get a hard link, `damaged-NAME`, before anything replaces them, since a copy would
lack exactly what cannot be read. A blob is moved aside. A peer keeps such a copy's bytes in place and reads them again at each load: see known-1.

**Tests.** `a_read_that_fails_a_few_times_is_no_damage`, `an_older_backup_never_replaces_a_snapshot_that_cannot_be_read`,
`a_blob_that_cannot_be_read_outlives_its_replacement`, and both `operate_read_error_*.py`.

**Costs.** Files that are set aside stay until someone deletes them.

**Second try.** On a file system without hard links a peer with any damage no longer started, which it did at 099a588. It now copies the file aside
(`without_hard_links_damaged_files_are_copied_aside`). `restore` also replaced a rotten snapshot by an older backup and exited with 0, and where there was no
summary no alarm followed. It now replaces only what the backup is known to make good, and notes the version of each snapshot that it makes
(`a_rotten_snapshot_is_replaced_only_by_a_backup_that_is_known_to_have_all_that_it_had`,
`a_restored_snapshot_that_rots_is_made_good_by_its_own_backup_and_not_by_an_older_one`).
