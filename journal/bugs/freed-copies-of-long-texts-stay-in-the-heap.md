# Freed copies of long texts stayed in the heap

**Found by** an engineer who looped the tests. `service_sockets_hold_documents.py` saw 1,230 to 1,290 MiB on a quiet machine, and 1,395 and 1,501 on a busy one. It allows 1,500, with a budget of 512.

**Cause.** Once glibc has freed a mapped block, it serves all blocks up to that size, at most 32 MiB, from its heaps. The passing copies of a 30 MB text left holes there between blocks that live on.
Trimming did not help, since it waits until the loaded documents have halved.

| Blocks that are mapped | Peak, MiB | At the end, with 510 MiB loaded |
| --- | --: | --: |
| By the allocator's own choice | 1,501 | 1,378 |
| **From 16 MiB** | 1,057, 1,093 | 690 |
| From 8 MiB | 975, 1,059 | 656 |
| From 1 MiB | 918 | 600 |

Each figure is one run of the same release binary, set through the allocator's environment variables.

**Fix.** `memory::return_large_blocks`. A mapped block costs fresh pages each time.

**The first try,** from 8 MiB, cost too much. In `replica_refill_kills_healthy_peer.py`, whose 180 texts have 9 MB each, a peer spent 63 s in the kernel against 13, and the refill took over 150 s against 82, side by side.
From 16 MiB it spends 16 s against 14. Texts of over 16 MB still pay, which was not timed by itself.

**Test.** That script.
