# With a damaged witness, `backup` and `verify` failed after all was mended

Suspected by the author of the fix for mended bits, and shown on three servers.

Cause: nothing says what such bytes held, so nothing could say that it was back. Nor was the cluster told, though a document that lay wholly in them was gone from this peer.

Fix: a start that meets a new untraced stretch announces it as a lost disk, and keeps its ends in the blob `damage-untraced`. The blob `lost-log` now goes from 1 (found) over 2 (announced) to empty,
once every server on another machine has had its copies confirmed. From then on those stretches count as mended. Passing them as soon as they were met would have silenced the only sign of a loss on a lone server.

Tests: `damage_that_no_witness_traces_may_have_taken_anything_until_the_cluster_has_made_up_for_it`, and `operate_damaged_witness_fails_backup.py`.

Cost: such damage makes every member have its copies confirmed once. If it happens while the peer runs, it takes a restart. On a lone server both commands still fail until the segment goes, as something may really be lost.

The lone server has the test `operate_lone_damaged_witness_fails_backup.py`, marked as expected to fail.
