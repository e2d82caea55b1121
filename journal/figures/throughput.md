# Keystrokes a second, beside other servers

> Figures of earlier engines, with their methods. [docs/speed.md](../../docs/speed.md) has the current ones.

```sh
cargo build --release && cd compare && npm ci --prefix hocuspocus
cargo run --release -- servers ../target/release/retract                  # the table, in about 20 minutes
cargo run --release -- servers ../target/release/retract --only retract --rate 48000 --seconds 24   # one trial
```

It needs Linux, `taskset`, 8 cores and Node 22 or later. [`compare/run`](../../docs/speed.md) prints this table with all the others.

**Retract's figures here are of `1210930` and `64e4d47`, before the present revert rules,** and have not been measured
since. The engine is [slower now](../../docs/speed.md), so expect less.

| Server | Cores | Keys/s with p99 under 20 ms | Per core | 100 authors at 2,000 keys/s: p99, ms |
| --- | --- | --- | --- | --- |
| Retract, saved and on all three peers | 3 | 60,000 (54,000–66,000) | 20,000 | 10.9 (10.8–11.4) |
| Retract at `baseline` | 3 | 42,000 (36,000–72,000) | 14,000 | 4.0 (3.9–4.7) |
| y-sweet 0.9.1, in memory | 1 | 16,000 (14,000–24,000) | 16,000 | Overloaded; it carries 1,000 |
| Hocuspocus 4.8.0 on Node 26, in memory | 1 | 2,500 (1,500–3,000) | 2,500 | 77 (49–164) |

| Target | Result |
| --- | --- |
| 36,000 keys a second on three cores | Met in all three runs |
| Three times the best rival for each core | **Missed**: 1.25 times y-sweet, and 0.9 to 1.4 from round to round. y-sweet has no fsync and no replica. |
| The hot document within 20 ms | Met |

The cells are medians and ranges of three rounds, in each of which the four ran in turn, with Retract at `1210930`. The
machine is a virtual one with 32 AMD EPYC cores, at a load of 3 to 11. **Its cores' speed varies from trial to trial**, and
`baseline`'s best round beat all of Retract's. A second sitting of three rounds, at `64e4d47` on a like machine whose host
was crowded for the last two, gave:

| Keys/s | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Retract | 72,000 | 12,000 | 30,000 |
| Retract at `baseline` | 36,000 | 18,000 | 6,000 |
| y-sweet | 14,000 | 8,000 | 10,000 |
| Hocuspocus | 3,000 | 1,500 | 1,000 |

Retract's hot document had a p99 of 13, 46 and 13 ms there. Hocuspocus did no better when it gathered broadcasts for 5 ms,
in two runs.

Trials of 4 s hold little compaction. In one trial of 24 s each, Retract's p99 was 16 ms at 48,000 keys a second and 42 ms
at 60,000, so **the rate that it sustains is about 48,000**. The rivals' figures are from short trials only.

## Method

Each of 200 documents has three typists, who share the load by Zipf's law and type at random moments whether or not the
server keeps up. Each key is one message. It is timed from when it was due until both other typists have it, and for
Retract until it is saved too. Retract's typists are on three different peers, each pinned to a core. Every copy's final
text is checked.

Each trial starts a fresh server, warms it up for 2 s (8 s for Hocuspocus) and measures for 4 s. The rate doubles until
it fails, and the gap is then halved three times. A rate fails when two trials in a row miss. y-sweet gets `TCP_NODELAY`,
which its own command does not set. The typists have five cores of their own, and each trial prints how busy those were.

## Ticks

A peer that applies over 1,000 changes a second works in ticks of 2.3 ms. In each it reads all that has arrived, commits
it in one commit, and writes to each neighbour and client. That saves packets and processor time, and costs a busy
peer's median keystroke about 5 ms. A quiet peer sends at once. One whose event loop is over 80% busy
lengthens its ticks, up to 11 ms, and [holds news](../../docs/live.md) for longer.

| Load | Median wait, ms | At `baseline` | Cores busy | At `baseline` |
| --- | --- | --- | --- | --- |
| 200 keys a second | 2.0 | 2.0 | 4% | 5% |
| The hot document | 7.1 | 2.0 | 15% | 56% |

The waits include up to a millisecond of the typists' own timer. The first row is from single trials shortly before the
sitting above. [The journal](../ticks.md) has what limits a peer.
