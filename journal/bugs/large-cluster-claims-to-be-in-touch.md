# Above 64 servers, a read passed for current

**Found by** the author of [an earlier fix](doubled-create-is-falsely-in-touch.md), as what that left.

**Cause.** Such a peer has no link to most servers. Two of them can take the same keyed create behind a cut, and a read named every replica as `in_touch`.

**Fix.** The answer cannot be known without a link to each server, so a read and a welcome say `others_unknown` there. What they say of each replica stays true.
Calling the replicas out of touch would be false, and would put a warning on every read of a large cluster.

**Test.** `a_large_clusters_peer_says_that_it_does_not_know_of_servers_that_it_does_not_watch`. **Cost.** 22 bytes in such a reply.
