# A new key and a new disk make the first server found a cluster

Open. **Found by** a tester of the operator's tools.

**How it showed.** After a leak, the first server, which has no `--join`, got a new disk and made the new key. Until the other servers were started, it said 404 of
their documents, its list was `whole`, and a sweep was `complete`. It healed when they started, and nothing was lost.

**Cause.** `retract init` leaves a file beside the key that lets a server found a cluster. That is how [a wiped first server](known-7-wiped-founder.md) is told from a new one.

**No fix is possible** without another step for the operator. This server has an empty disk, no `--join`, a key that was just made, and nobody in reach. So has the first
server of a new cluster, which must save and answer as it did in 099a588. The steps for a leaked key now say to delete that file, and with that the fault does not show.

**Test.** `operate_new_key_founds_a_cluster.py`, marked as expected to fail.
