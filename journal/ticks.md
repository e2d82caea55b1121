# Ticks, and what an edit costs a peer

The figures are single runs of `compare servers --rate N` unless it says otherwise: three peers on a core each, 200
documents, 600 typists. Each peer handles every edit, so a peer's cost for one is its core's busy time over the rate.
Builds ran on the machine's other cores, and the same binary gave a p99 of 14 ms in one run and 35 in another.
[figures/throughput.md](figures/throughput.md) has the final comparison.

## The problem

An edit cost each peer 22 µs, and 42,000 a second missed 20 ms. The [first round](peer-loop.md) had left a flat profile,
and I set out to remove allocations. Two things in a new profile pointed elsewhere.

- The commit thread and its interrupts took 14% of the core. On real machines a peer made 1,600 fsyncs a second.
- Trivial functions were dear, such as looking up a run's author. They were whichever first touched a document or a
  connection after the loop had been elsewhere, so I took their cost for cache misses. The machine has no counters to
  confirm that.

Batches were supposed to grow with the load by themselves. They could not: the driver was the runtime's main future,
which tokio polls after every 61 tasks, however many more are ready.

## Ticks

The driver is now a task, and so runs after all that were ready before it. Above 1,000 changes a second the loop also
sleeps until 2.3 ms after it last woke, deaf to its sockets. A tick reads everything, commits, waits up to 1 ms for that
commit, and then writes everything. The wait lets the answer to a push leave in the tick that received it. It is skipped
on a disk whose commits usually take longer.

| Step | Keys/s | Cores busy | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Before | 54,000 | 93% | 11 | 200 |
| The driver as a task | 54,000 | 97% | 33 | 542 |
| And turns of any length | 54,000 | 100% | 41 | 263 |
| Ticks of 3 ms, rows, and [one writer for all clients](serving-clients.md) | 60,000 | 61% | 15 | 23 |

Longer turns alone did nothing, which I had not expected. I did not measure the three changes of the last row apart. Their
length was [chosen on real machines](batching.md), where ticks took the p99 from 36 ms to 17.

**The price is the median.** A save takes three or four ticks. With 100 authors at 2,000 keys a second, the median wait
went from 2.2 to 7.8 ms, and the cores from 60% busy to 23%. Starting ticks only when the processor is short would avoid
that here. It was not built, because on the real machines the cost of packets is paid outside the guest, which looks
idle while it is being throttled.

A lone keystroke is as quick as before: at 200 keys a second, the medians of three alternating runs were 1.9 to 2.1 ms
for both. One writer who waits for each save could start the ticks and be slowed by them. So they stop after 16 ms of a
low rate, and need 100 ms of a high one to start again.

## Rows

A keystroke used to be its own log record, its own push to each replica and its own answer from each, and reached the
commit thread in two allocations. Now the changes written to one document in a row share all of those, and a turn's
changes cross to the commit thread in one buffer. The stored format already allowed several changes in a record.
[The saved rule](saved-rule.md) says when a row must close.

Only neighbours are joined. Gathering all of a turn's changes by document would reorder the log's tickets, and a commit
could then claim an append that it lacks. A client's keystrokes are read together, so they are neighbours anyway.

The simulator makes few rows, about one in three seeds. With its peers' turns stretched from 0.1 ms to 10, it made twice
as many, and 2,000 seeds passed. Two stories in `tests/stories/saving.rs` make them on purpose.

## Compaction

At 84,000 a second, a timeline of each core showed the workers and the snapshot thread taking up to half of it, for
hundreds of milliseconds. A hot document got a snapshot for every megabyte, twice a second, and each was made by reading
its tail back and applying every change a second time. Now a document that is being written waits 10 s between snapshots,
and one that is smaller than its tail is copied instead. The short trials then hold hardly any compaction, so
figures/throughput.md has a long one too. In a trial of 24 s at 54,000 a second, that work took 6% of a core.

## What did not help

To see through the noise, the peers switched a setting every 200 ms and the typists sorted their waits by it. Each pair
below is one such trial, at 66,000 keys a second. With no switch at all, the two halves had p99s of 23 and 18 ms.

| Idea | p50, ms | p99, ms | Verdict |
| --- | --- | --- | --- |
| Read all sockets a second time before the commit | 9.0 → 7.3; 9.3 → 7.3 | 12.9 → 12.6; 18.6 → 13.4 | It takes 4 to 7 points more of the core, and did not help at 96,000. |
| Read only the links a second time (2be3c6e) | 14.7 → 14.2; 17.9 → 15.3; 18.7 → 16.1 | 46 → 53; 38 → 43; 45 → 67 | Removed in 1521525. |
| Do not wait for the commit | 11.6 → 10.5 | 24 → 20 | Within the noise, and it sends a second frame in each tick. |
| A short scheduler slice for the commit thread | 12.5 → 13.2 | 29 → 30 | Nothing. |
| Ticks of 3.3 ms | 8.7 → 11.2 | 12.8 → 16.5 | It saves 4 points of the core. |
| Hold nothing back for clients | 8.8 → 7.9; 15.1 → 14.8; 8.8 → 7.7 | 14.5 → 11.1; 36 → 45; 36 → 37 | No gain in the tail, and one-core machines need the hold. |
| Ask about saving once for a socket's waiting frames | 12.6 → 11.7; 8.7 → 9.3 | 52 → 36; 25 → 29 | Nothing. |

The first, third, fourth and sixth were also run in combinations on an idle machine, three times each. At 96,000 a second
every one missed, with p99s from 31 to 153 ms against 41 to 45 without them.

Huge pages for the heap made no difference that three alternating runs could show. Direct I/O for the log was not built:
the whole commit thread now takes 6% of a core, and the tails of cold documents would no longer be in the page cache.
Nor was a lighter path through TLS, which takes under 2%.

## The benchmark was unfair to the rivals

- y-sweet had been put at 12,000 a second, from a sitting that it shared with other servers. Alone it has held
  14,000 to 24,000.
- Hocuspocus failed at 1,500 a second and then held 3,000. I took that for its compiler, which shares its one core, and
  gave it 8 s to warm up. It still misses with half its core idle, so that was not the whole cause. The search had stopped
  at the first failure, and now every rate gets two tries, for every server.
- That keys never arrive from y-sweet in the hot document is not our doing. With 100 typists it has a p99 of 6 ms at 400
  keys a second and 19 ms at 1,000. At 2,000 its core is full and the typists' are 11% busy. It writes each key to each
  client separately, and its source drops a message when 1,024 wait for one client.

Each trial now prints how busy the typists' cores were. On the idle machine that was at most 61%, at up to 144,000 keys a
second.

## What limits it now

One profile at 72,000 keys a second, on the busy machine, by call stack:

| Part | µs for each edit on each peer |
| --- | --- |
| The kernel's socket calls, which on one machine include delivering the packet | 3.3 |
| Clients: WebSocket, JSON and rooms | 2.7 |
| The engine, of which BLAKE3 is 0.3 | 2.2 |
| The node: pushes, answers and saving | 1.4 |
| Commits and new log segments | 1.1 |
| The runtime and the rest | 1.1 |
| All | 11.8 |

That is half of what it was. y-sweet spent 37 to 60 µs of its core on a key, and our three peers spend 35 together. Three
times its rate would leave each peer 4 to 7 µs. A peer cannot avoid reading and writing its clients' sockets or hashing the
change, which is 3.6 µs at this batch size, and applying it makes 5.5. So the target needs nearly everything else to be
free, or fewer than three replicas to handle each edit.

The processor is not the whole limit. Three peers got through 144,000 a second with median waits of 60 to 500 ms, because
longer ticks spread each socket's and document's cost over more edits. The 20 ms go first. By reasoning, a save takes up to
five ticks when they run back to back, so it misses once a tick's work takes 4 ms.

Two leads are left, and neither was built:

- **Hops that overlap.** `baseline` fills its cores at 36,000 a second, but its short turns give it a median wait of 2.5 ms,
  and in one trial it held 72,000. Ticks for clients alone, with links served in between, might have both gains.
- **The hottest typists' TCP windows.** They send nearly 4 packets a millisecond, and `ss` showed congestion windows of 17
  to 44 packets. A peer that is silent for 5 ms may therefore hold their next keys up for one more tick.
