# After one mended bit, `backup` and `verify` failed for months

Found by a tester of operations. Damaged bytes stay in their segment until the log has grown by some 96 MiB, and both commands reported them all that time, though a snapshot had replaced what they held.

Fix (`findings.rs`): a finding is *traced* if the witness lists every record that was there, so that any document which lost something is marked. If all findings are traced and no document is damaged, the backup is whole,
and says so. `verify` also requires that the peer has met each one, at a start or in reading a document. The store keeps those places in the blob `damage-met`. Both commands still name the bytes.

Not chosen: retiring a damaged segment early. That forces a snapshot of a document with a loss, after which a sector that comes back to life is no longer read.

Tests: `damage_fails_verify_and_backup_until_it_is_mended_and_new_damage_is_still_found` and `operate_mended_bit_fails_backup.py`.

Cost: one small file in a folder that has had damage. It left two bugs: [a damaged witness](damaged-witness-fails-backup.md), and [a loss under a new snapshot](snapshot-hides-loss-from-verify.md).
