# Four of 10,000 seeds failed

checks-2. They were traced on release e710879b. Any change to the protocol gives a seed another story, so their passing now shows nothing.

| Seed | What its trace shows | Now |
| --- | --- | --- |
| 99008663 | A revert was written `alone`, its machine was put back to a backup, and the retry wrote it again | Such copies count as one. An edit's are marked. |
| 99008969 | A dead machine and a lost disk left a plan without a quorum, on a server that was draining | That is core-8. Anchors end it if a holder was seated between the two failures. |
| 99003742 | Two reverts were `pending`, and a lost tenure was never struck. Why their plans stayed open was not found. | Reverts have no plans. For other keys it may be core-4. |
| 99009468 | It looked like a split, but all five servers were linked. A twin had ended just before its original's disk was emptied, which then took a new ID. The old ID stayed as a silent holder, a second holder was emptied, and a create was never saved. | Not fixed: see [the limits](../limits-of-the-cluster.md). `status` names the old member, to be drained. |
