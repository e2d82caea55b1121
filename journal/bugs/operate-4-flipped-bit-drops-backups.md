# operate-4: one flipped bit made `restore` drop whole backups

**Cause.** A bad header ended the file, silently after a first backup, and a bad length lost the place of every later entry.

**Fix.** `backup_file::Reader` passes over bytes that are neither a header nor an entry with a right checksum, and reports them.

**Tests.** `one_flipped_bit_in_joined_backups_is_reported_and_costs_one_document_at_most` tries every byte, and
`operate_restore_drops_whole_backups.py`.

**Costs.** A damaged length can make it read up to 4 GiB ahead into memory, since an entry's head has no checksum of its own.

**Second try.** The code was read again, and the script passed three times. Nothing broke.
