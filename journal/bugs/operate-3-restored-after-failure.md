# operate-3: `restore` said "Restored" of backups that it had not written

Also the suspects: `restore` opened all its files at once, and a backup held no revocations.

**Cause.** A store says `Failed` once and then ignores requests, and `restore` took silence for success.

**Fix.** The store keeps its failure, `restore` checks it after each request and waits for each `SnapshotStored`, and the command stops
and says from which backup on to repeat. It opens one file at a time. A backup has a new entry with the revocations, which `restore`
leaves in a blob and the peer merges at its start.

**Tests.** `a_restore_says_it_is_done_only_if_all_is_durable` fails each disk operation in turn. Also
`operate_restore_says_restored_after_failure.py`, `the_revocations_of_several_backups_add_up` and
`a_token_stays_revoked_in_a_cluster_that_is_rebuilt_from_more_backups_than_can_be_open`.

**Costs.** A new kind of entry, under the backup's version 2.

**Second try.** The code was read again, and the script passed three times. Nothing broke.
