# What an edit costs beside the engine

## The problem

Ten one-core peers must carry 50,000 edits a second of [the realistic load](honest-load.md), with a p99 under 200 ms. That leaves 200 µs for
an edit over all its replicas, of which the floor takes 100 to 140. The peers were overloaded, and requests failed.

**The target is still missed.** The last section has the figures, and the profile that explains them.

"Ten peers" are `compare/main-job` on a 32-core EPYC virtual machine that ran nothing else. "Three peers" had six cores of a like machine
whose other cores were full, and there one setting cost 304 µs in one run and 374 in the next. Waits are a keystroke's, in ms.

## A full loop batches in the worst way

Three full peers spent only 10% of their time writing to clients, against 21% in an earlier profile of peers with time to spare. So
overload had done the batching already, but by making each turn of the loop tens of milliseconds long. A save takes four turns, and the median wait
was 173 ms. The old pacer lengthened its hold only when its timer was 10 ms late, which is after that has happened.

Now the loop measures its own rest. Under 20% of it, a *strain* rises that lengthens the tick (2.3 to 11 ms), the scheduler's round and the hold (by up to 60 ms).
My first threshold was 30%, which cost waits at rates that needed no help: see the last row below.

## Each step by itself

Ten peers, the plain load at 15,000 edits/s, the old engine, three alternating runs of 8 s. Each row adds to the one above.

| | µs an edit | p50 | p99 | MB |
| --- | --- | --- | --- | --- |
| Before (e2c0743f) | 428, 509, 426 | 10.6, 12.6, 10.4 | 21, 57, 21 | 203 to 215 |
| One feed and one hold for each document, and IDs compared as numbers | 462, 454, 482 | 11.0, 11.1, 11.2 | 28, 26, 26 | 207 to 216 |
| mimalloc | 507, 474, 462 | 12.4, 11.3, 11.0 | 69, 48, 26 | 235 to 254 |
| Huge pages | 468, 447, 452 | 11.0, 10.4, 10.8 | 30, 23, 24 | 256 to 262 |
| Strain, from 70% busy | 472, 376, 411 | 15.0, 12.5, 12.9 | 47, 30, 29 | 264 to 269 |

**Only strain gained more than the runs differ by.** I had expected 80 µs of the feed and its neighbours.

- **The feed** shows no gain here, and may cost 5 ms of p99. Copying a notice for each client had been 1.9% of a full peer. It stays because that copy grows
  with a document's readers, and the feed does not. That case was not measured.
- **mimalloc with huge pages** (ddcfb188) was removed again (f807f77b). It looked better on three peers with heaps of 450 MB, each peer of one run
  with another allocator: 77.7% of a core with the system's, 68.8% with that on huge pages, and 67.2% with jemalloc on huge pages. In a second run, 91.2% with
  the system's, 88.2% with jemalloc and 83.5% with its huge pages. So pages are worth 5 to 11% there and the allocator about 3%, for a quarter more memory.
  It is the first thing to try again, on ten peers with the realistic load. Giving the peers of one run different settings is the best way that I found to see through a noisy machine.
- **`send` for `writev`, and one look-up of the author for a row of keys,** each remove about 1% of the profile. They were not timed apart.

All together, with mimalloc, on the word engine and the realistic load at 30,000 edits/s, one run of 22 s each:

| | µs | p50 | p99 | Requests failed | Clients that moved |
| --- | --- | --- | --- | --- | --- |
| Before | 316 | 198 | 2,687 | 102 | 3,219 |
| After | 303 | 80 | 1,712 | 0 | 846 |

## A hold for each document, or a tick for the peer

The floor, on ten servers at 50,000 edits/s, one run of 3 s each:

| Tick, ms | Hold, ms | Writes to clients an edit | µs | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 | 8.5 | 175 | 4.4 | 8.6 |
| 1 | 8 | 5.1 | 143 | 4.0 | 11.9 |
| 1 | 24 | 3.6 | 121 | 6.1 | 26.4 |
| 3 | 0 | 6.9 | 143 | 8.9 | 12.8 |
| 8 | 0 | 4.8 | 107 | 22.1 | 26.9 |
| 4 | 16 | 4.1 | 102 | 12.2 | 22.0 |

The product, as in the first table, one run each:

| Tick | Added hold | µs | p50 | p99 |
| --- | --- | --- | --- | --- |
| 1 | 0 | 539 | 8.4 | 32 |
| 2.3 | 0 | 452 | 10.8 | 24 |
| 2.3 | 20 | 408 | 12.5 | 34 |
| 8 | 0 | 391 | 25.0 | 54 |

A hold saves only frames to busy documents' clients, and nobody else waits for it, so the median hardly moves. A tick also saves fsyncs and frames between
peers, and everyone waits for it three or four times. For one p99 the tick saves more, and a mix of one to four or five saves most. So strain moves both.
A tick of 1 ms takes 2.4 ms off the median for a fifth more processor time, so the shortest stays at 2.3.

## Not built

Each was put at its share of a full peer's profile, which is the most that it could gain.

| Idea | Share | Why not yet |
| --- | --- | --- |
| No `Have` for what was pushed and confirmed | 1.8%, with the summaries that would remain | A heartbeat's word rests on every change having been announced |
| A hash table for a peer's documents | 1 to 2% | Most of that is misses in the replica, not in the tree |
| Raw sockets | Under 1% | The rest of a write is TLS and the kernel |
| Snapshots packed many to a file | 2% | A new format for recovery and backups. Their compression, at 4%, is cheaper to mend. |
| The witness's heads passed in, and not hashed again | 1% | |

## Where it stands

Ten peers, with the word engine and the system's allocator. The plain load at 10,000 edits/s with 20,000 documents, by the earlier generator, three
alternating runs of 20 s with about 30 reverts each. The engine changed too, so this is no gain of these steps alone.

| | µs | p99 | Slowest revert |
| --- | --- | --- | --- |
| 53e5acd1 | 513, 526, 528 | 16.9, 17.2, 18.8 | 90, 110, 107 |
| Now | 492, 471, 507 | 16.5, 16.3, 16.5 | 30, 35, 32 |

**Ten one-core peers miss the target of 50,000 edits/s on the realistic load.** These are single runs with `DOCUMENTS=12000 RAMP=12`, on a
32-core EPYC virtual machine. No text that could be checked was wrong.

| Edits/s | Seconds | Keystroke p50; p99, ms | Revert p50; p99, ms | µs an edit | Requests that failed |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 40 | 12; 67 | 142; 297 | 710 | None |
| 25,000 | 45 | 67; 557 | 198; 528 | 367 | None. 481 clients moved, and edits near them had a p99 of 1,507 ms. |
| 50,000 | 120 | never | never | Overloaded | Most, from 32 s on, when new connections timed out |
| The floor, at 50,000 | 6 | 4; 11 | | 141 | |

At 50,000 edits/s the waits grew for 32 s, and then new connections timed out.
My guess is that handshakes, which rank below typing, starve on a peer that typing alone fills. The generator makes that count for more: a visit now begins only when
all its clients are connected, and with 12,000 documents the stuck visits can use up the idle ones. 53e5acd1 ran for only 22 s, on its own easier generator, with waits of up to 25 s.

A profile at 25,000 edits/s is flat, with no function over 4%. The loop has 72% of it, loads and snapshots 19%, commits 5% and urgent jobs 4%. By code, the engine has 26%,
the kernel 24%, libraries 25%, the node and the service 10%, the allocator 5% and compression 4%. A revert's median is 142 ms already at 10,000 edits/s, where a keystroke's is 12.
So that wait is the review's own, and no serving will mend it.
