# Fewer loads, snapshots and frames

## The problem

At 10,000 edits a second, ten one-core peers were 85 to 98% busy, and [a fifth of that](where-the-time-goes.md) was loading documents and making snapshots.
An edit cost 934 µs against the floor's 387.

All figures here are from three peers on a core each: `compare/main-job` with 4,000 documents, 640 authors and 1,500 edits a second. Old and new ran side by side, each in its own
network namespace, on a machine with three to six times more work than cores. So only counts and processor time mean anything, **no wait was measured**, and most rows are one run.
Where changes shared a run, each one's gain is read from its own functions or counter.

## Why there were so many

A person's spell of typing cost each other replica up to three loads, and each of the last two applied all its changes again.

1. The document was opened.
2. It left memory 8 s after the last key, as a short history does. The automatic run's end came 60 s after that key, and brought it back.
3. Its changes reached the old end of the log, and the store asked for a snapshot.

The store asked for four at a time, so each new segment began a burst on two workers and the bulk thread.

**Much of the fifth is probably a backlog of the benchmark's own making.** Giving documents a past leaves about 550 of them in each segment. At 160 bytes a change, a peer of the
full job fills a segment in 7 s, so 60 s of `WARM` push out a third of its 28. That makes about 75 snapshots a second, where visits alone need about 23. This is arithmetic from a log's records.

## What each change gained

f89a2b2c beside the first five changes together, with stays of 30 s, for 40 s and 60,000 edits: 62.7 s of the peers' time became 57.7. Over the whole run of 100 s it was 866 µs an edit against 831.

| Change | Before | After |
| --- | --- | --- |
| A document stays for the end of its run, and gets its snapshot as it leaves, if its tail is long: loads | 2,609 | 1,882 |
| The same: **snapshots** | 592 | **1,294** |
| Text is widened and spelt in blocks of 32: samples in `Chars` | 417 | 93 |
| zstd's level 3 for histories under 20,000 operations, and one call to decompress: samples in zstd for each snapshot | 1.29 | 0.52 |
| Those three: samples of the workers and the bulk thread | 7,381 | 5,641 |
| A cursor waits up to 400 ms for a change's frame on a busy peer: writes to clients for each message with edits | 8.6 | 8.0 |
| A live edit enters the node once to be checked and written, not up to four times: samples in the service outside `live` | 493 | 424 |
| Others' changes are held from 35% of the loop's time on, up to 24 ms: writes to clients as above, two runs | 6.8; 7.3 | 6.4 and 6.5; 6.5 and 6.6 |

- **Snapshots doubled,** because that log had not yet turned over: the old peer had put them off. A peer whose log turns slowly now makes some that it would never have needed.
- **Level 3** takes 6% more bytes than level 6 on contracts, in a quarter of the time. Level 1 is hardly quicker, and takes 13% more.
- **The earlier hold** gained little here, because the crowded machine kept the peers under strain, which holds as long. A feed's rounds are 18% of the loop, and 78% of its writes to clients.
  It costs readers of a busy document up to 24 ms. No writer's answer and no revert waits for it.
- **One snapshot at a time,** and one more for each four overdue segments, saves no work. It is meant to spread it. That was not measured, and nor was spelling a long patch in blocks.

## Tried in vain, or not built

| Idea | What became of it |
| --- | --- |
| Ticks of a quarter of their length for 20 ms after each step of a revert | Built, in the commit "Hold others' changes before the loop is full, and shorten ticks during a revert", and removed. It should save one or two ticks. Medians of 516 and 159 ms, against 1,245 and 332 without, mean nothing beside 317 and 213 for a third cluster without it. Try it on a quiet machine. |
| Offering X25519 first | rustls 0.23.49 prefers P-384, at 1,678, 1,550 and 1,537 µs of a peer for a handshake against 694, 408 and 675. That is 2% of a peer, and more when clients move. **The change was wrong, and was removed:** the server ranks the groups itself, so it asked again for P-384, a round trip later. `a_peer_that_returns_behind_a_long_link_lets_no_revoked_token_in` then failed, since the peer took itself for cut off. Only dropping P-384 from one end would gain, which is a decision about security. By that code, any client that offers P-384 but leads with X25519 pays the round trip today. |
| mimalloc; jemalloc on huge pages | Preloaded into one peer each. Time in the program over time in the kernel fell from 1.80 to 1.72 and 1.70, which is 3% of a peer, for up to 12% more memory. Not taken: the limits on memory were not tested with them. |
| Copying a short tail forward in the log | It fits the format: the changes again, and then a note. But a visit leaves 10 KB, so 21,000 documents would not fit the log, and it would only move the work out of the measured minute. |
| Keeping the first text's compressed frame | Another 0.3 ms of a snapshot, for a tenth more memory |
| Replaying without patches | About 3% of a load, once long patches are spelt in blocks |
| [One fsync](one-fsync.md) | It cannot prove what two do. |

A wrong guess: that entering the node and checking access mattered. They were about 1%. Notices were already built once for a room, and a revert already left at once.

## What is left

Of the event loop's time, by call graph, before the earlier hold: writing to clients 23% (about 30 µs a frame), the engine at the origin 19%, other peers' messages 11%,
announcing changes and their summaries 3.5%, cursors 3.5% and looking for races 2.8%. No function has over 3%, and the dear ones are whichever first touch a document or a socket.
The commit thread adds a fifth to the loop's time.
