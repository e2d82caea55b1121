# A folder that had lost its whole log started as if nothing had happened

Found by a tester of operations. With `log-*` and `witness-*` deleted and the blobs kept, the peer logged nothing, and lists were `whole` without a document that it had saved with a machine that was down.

Cause: a log without a record was taken for a new one, and the stored roster held the peer's last life, so nothing showed a loss.

Fix: no release writes a blob before the log has a record, so blobs without one prove the loss. The start reports it, sets aside what is left of the log, and writes the blob `lost-log` before it begins a new log.
The node then announces a lost disk, and empties the blob once a roster with that loss is stored. Setting the roster aside would have had the same effect with less code, but loses a lone server's revocations.

Tests: `blobs_without_a_log_show_that_it_was_lost_also_at_later_starts`, `a_server_that_has_lost_its_whole_log_says_so_once_however_soon_it_is_restarted`, and `operate_lost_log_goes_unnoticed.py`.

Cost: none. Deleting only some segments is [another bug](lost-segment-goes-unnoticed.md).
