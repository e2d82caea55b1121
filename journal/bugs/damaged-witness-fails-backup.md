# With a damaged witness, `backup` and `verify` failed after all was mended

Suspected by the author of the fix for mended bits, and shown on three servers.

Cause: nothing says what such bytes held, so nothing could say that it was back. Nor was the cluster told, though a document that lay wholly in them was gone from this peer.

Fix: a start that meets a new untraced stretch announces it as a lost disk, and keeps its ends in the blob `damage-untraced`. The blob `lost-log` now goes from 1 (found) over 2 (announced) to empty,
once every server on another machine has had its copies confirmed. From then on those stretches count as mended. Passing them as soon as they were met would have silenced the only sign of a loss on a lone server.

Tests: `damage_that_no_witness_traces_may_have_taken_anything_until_the_cluster_has_made_up_for_it`, and `operate_damaged_witness_fails_backup.py`.

Cost: such damage makes every member have its copies confirmed once. If it happens while the peer runs, it takes a restart.

**Second try.** A lone server has nobody to ask, so both commands failed until the segment went. Something may really be lost there, so only an operator can end that:
`verify --accept-loss` on the stopped peer's folder notes the stretches in the blob `damage-accepted`, and the failure names that step. Other damage, and a damaged document, still fail.

Not chosen: letting `accept-loss ID` do it, as the first script expected. That accepts one document's loss, and the bytes may have held whole other documents. Nor is there an ID if only those were lost.

Tests: `giving_up_untraced_damage_passes_only_those_bytes_and_the_cluster_is_still_told` and `operate_lone_damaged_witness_fails_backup.py`. Cost: a flag, and a stop of the peer.
