# A large cluster's revert by clause overlooked two forgotten holders

**Found by** the author of [the rule for all saved work](../all-saved-work.md), as its limit above 64 servers. The check in fact went by another bound, so it was off from 13 servers on.

**How it shows.** The last live holder seats two others and saves with them. They go silent, and its disk is put back. A revert by clause then takes part of the run, and a sparing one takes accepted work.

**Fix.** Up to 64 machines, any two that a holder has not met since its start are a doubt. A larger cluster always has two out, but only a document's next machines on the ring can have stood in for its homes.
So a restarted server now also meets the 15 machines on each side of it, or 32 with several offices, and a revert counts the document's first 15 or 32. Those that are marked down are passed without being counted.

| Option, judged from the code | Against |
| --- | --- |
| Count every server that is marked down | Refuses everywhere after any restart. It also misses the first minutes, before the mark. |
| Ask the whole cluster in each such revert | A flood for each document of a sweep |
| Ask the whole cluster once at each start | A thousand floods when a thousand servers start, and a new message |
| Ask the stand-ins in each revert | A dozen dials each time, and it refuses although no holder has restarted |

**Left.** It takes more than eight machines in a row on the ring, all marked down then and all back now, to put a stand-in beyond that. Only a peer that reaches most of its neighbours marks any.

**Tests.** `so_is_what_it_saved_with_holders_that_it_alone_had_seated` with 5, 14 and 24 servers. With only two homes out it passed without the wider meeting, so it also has nine out. And `in_a_large_cluster_dead_servers_that_are_far_from_the_document_hold_up_nothing`.
**Cost.** A restart in a large cluster opens links to about 30 machines for a moment.
