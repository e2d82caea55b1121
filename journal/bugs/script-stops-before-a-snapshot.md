# A script stopped its peer before an accepted loss had its snapshot

- **Found by** the quick tests, on a machine whose cores and disk were full. `operate_lone_damaged_witness_fails_backup.py` failed in every try there, with 7cb9202e too.
- **Cause.** Accepting a loss asks for a snapshot, which a worker of low priority makes. The script stopped the peer at once, so the folder still had the gap, and `verify` was right to say so.
- **Fix.** The script waits until `verify` no longer names the document.
