# One thread, and what limits it

Unless it says otherwise, each figure is one run of `compare servers --rate N`: three peers pinned to a core each, 200
documents, 600 typists. The machine had 32 cores and a load of 25 to 55 from other work, so the same binary gave a p99 of
11 ms in one run and 40 in another. Profiles and collapses can be trusted; differences of a factor of two cannot.

This is the first round of work. [ticks.md](ticks.md) has the second, and what limits a peer now.

## The shape

A peer has one event-loop thread, and the node sits behind a mutex that is never contended. A handler calls the node
directly and wakes the driver, which runs after the other ready tasks. So a turn's edits share one frame per neighbour and
one fsync, and batches grow with the load by themselves. A channel to a task that owns the node was not built: it would
add two task switches to each keystroke for nothing.

That first version carried 36,000 keystrokes a second with the loop at 70% of its core and the commit thread at 11 to 20%.
Over half of the profile was the kernel.

## The collapse

At 50,000 a second it did not slow down, it stopped: some keystrokes never arrived. I expected system calls. The profile
showed 72% in one graph walk. A writer that is k changes behind paid k steps to find its base, so a peer that fell behind
made every next edit dearer.

Each run now remembers what its writer had seen at its last edit, and advances that (4b46dab). At 55,000 a second the
result went from never to a p99 of 50 ms, with a flat profile. A test counts the steps at 100 and at 1,000 changes behind.

The same feedback had a second source, stepping the text back over a revert for each edit typed before it. That was 16% of
a peer during reverts. The engine's trailing copy now takes that step once.

## Packets to clients

On real machines the network's cost per packet used up the CPU quota while the peers were half idle. Most frames went to
the hottest documents' clients: 100 of them, each told of 2,000 edits a second.

- A client's own change now waits up to 10 ms for the news that it is saved, so the two share a packet.
- While a peer writes over 1,000 frames a second, a socket leaves a gap after each write, growing to 6 ms. A fixed gap was
  rejected on paper: it would hold one client that waits for each save to 166 edits a second on an idle peer.

| Fifty machines, 25,000 edits/s | Packets a second, median machine | Busiest | Keystroke p50 |
| --- | --- | --- | --- |
| Nothing paced | 5,811 | 21,410 | 8.6 ms |
| Clients and links paced | 4,770 | 11,209 | 8.6 ms |
| Later: **1,000 frames a second, 6 ms** | 4,530 | 9,730 | 8.6 ms |
| Later: 250 frames a second, 10 ms | 4,650 | 9,070 | 9.9 ms |

**That was the wrong trade for small documents.** On a quiet machine, pacing clients and links raised the p99 at 6,000
keystrokes a second from 3.4 to 12.5 ms, and lowered the highest rate within 20 ms from 33,000-42,000 to 27,000-33,000.
There each change reaches one client on each peer, so a gap saves little. The gap is now at most 1 ms for each client that
the document has on the peer (062e4e1). On the loaded machine that gave 31 against 40 ms at 6,000 a second and 32 against
45 at 30,000, one run each, which is within its noise.

On the quiet machine that was not enough. Three rounds ran `baseline`, then 4a3f315, then 4a3f315 built with `pace_ms: 1`,
each alone, with `--seconds 4`. The first two searched for the highest rate, and the third had fixed rates. Each cell
lists the rounds in order.

| p99 in ms, at keys/s | `baseline` | Links at 3 ms | **Links at 1 ms** |
| --- | --- | --- | --- |
| 6,000 | 3.3, 3.5, 3.5 | 8.5, 8.1, 8.4 | not run |
| 24,000 | 6.9, 5.6, 6.8 | 9.7, 11.1, 15.4 | not run |
| 36,000 | 15.2, 11.5, 21.1 | 31.3, 24.0, 134 | 14.1, 14.8, 35.9 |
| 42,000 | 86.9, 17.9, not run | not run | 104, 35.7, 138 |
| 48,000, first trial | 55.7, 44.6, 57.2 | 48.0, 63.8, 2,016 | 167, 33.4, a typist was dropped |
| Highest rate within 20 ms, thousands | 36, 42, 24 | 27, 30, 27 | not searched |

The shorter client gap took the p99 at 6,000 from 12.5 to 8.4 ms and did not raise the highest rate. The links' pace was
what missed 36,000: 3 ms failed there in every round, and 1 ms held in the same two rounds as `baseline`. So the default
became 1 ms. The third round was slower for all three, for no reason that I found, and one trial near the limit is noisy:
`baseline` once had 120 ms at 27,000.

The price is not measured. A busy link may now send three times the frames, and 3 ms was chosen on real machines for their
packets. Neither 1 ms nor 2 ms has been run there.

I paced the links here too (02ebdf1), and took that out unmeasured (0d3fd41): the node knows which messages can wait, and
[does it better](batching.md).

## Compaction

A snapshot was made from a copy of the document, and the copy was taken on the loop. For the big document that showed: in
`compare pauses`, typing during a compaction had 2.7 times its usual p99 in one run and 9.5 in another.

A document over 1 MB is now compacted from its stored bytes, all on a worker. The result must have the version that was in
memory, or the copy is used after all. That makes a compaction four times as long (164 ms against 39 to 62) and the ratio
1.1 to 2.1. Workers and the snapshot thread run at nice 5. The idle scheduling class was not tried, since a busy peer would
then never open a document.

## Reverts

Typing during a revert still has 1.6 to 2.6 times its usual p99, and 3.5 in one profiled run. By the profile, the peer that
takes the request spends about 6 ms on the report and up to 2 on the receipt's effect, all on the loop. Moving them off
needs a view of the document that another thread can read, and a copy costs more than the report. That was not built.

## Memory

A peer that had just imported 20,000 documents held 500 MB, and the same peer after a restart 41 MB. Small documents
stayed for five minutes, and their memory was not given back when they left. They now leave after 20 s when there are
many, and a fall by half triggers a trim.

| After 9,000 imports and their eviction | Resident, MB | Idle and empty, MB | Allocator's share of a busy peer |
| --- | --- | --- | --- |
| mimalloc as it comes | not measured | 28 | not measured |
| mimalloc without huge pages | 188 to 246 | 19 | not measured |
| The same, with a forced collection (082d1ee) | 65 to 71 | | 9.7 and 10.5% |
| **The system's, with `malloc_trim`** | 70 | 15 to 18 | 9.6 and 13.5% |

After 20,000 imports 102 MB remain. Trimming after falls of 4 MB instead of 16 left 103, so the rest is probably
fragmentation.

I expected mimalloc to win back a tenth of the CPU. Its share was the same, nearly all in its fast path, which suggests
that the cost is touching cold memory. It was removed again (ba68b65).

## What was left

No function had over 6% of a busy peer. The kernel had a third, and each change was decoded, hashed, applied, logged and
turned into JSON on each of its three replicas. I thought that the next step was fewer allocations for each change.
