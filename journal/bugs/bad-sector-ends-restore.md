# One unreadable sector in a backup ended its restore

Found by a tester of operations. With 4 KiB of a backup giving EIO, `restore` restored none of 60 documents. With the same bytes zeroed it restored 58.

Cause: the backup's reader passed a read error up, with all that it had buffered.

Fix: `restore` reads through `PastErrors`, which tries a failed read again block by block, and puts filler in the place of a block that fails four times. The reader passes over that as over any damage.
The command names the error and exits with 1. A pipe has no blocks to skip, so an error there still ends that backup.

Tests: `an_unreadable_sector_in_a_backup_costs_only_the_documents_in_it`, and `operate_bad_sector_ends_restore.py`. Cost: none.
