# A new snapshot hid a loss from `verify` and `backup`

Suspected by the author of the fix for mended bits, and shown on a lone server: once the document had a new snapshot, both exited with 0 while `status` kept the alarm.

Cause: after the snapshot, only the document's summary tells of the loss, and the store cannot read summaries.

Fix: both commands pass `Node::is_lacking`, which checks the rebuilt document against what the summary says it had. So a restore that brings the changes back passes before the peer has started.

Test: `operate_snapshot_hides_loss_from_verify.py`. Cost: none.
