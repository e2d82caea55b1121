# 0a0a91ed against the release 492499d6

Ten one-core peers at 10,000 edits a second. The median revert is nearly three times as quick. Agents' edits and the slower keystrokes are shown later, and an edit costs the peers the same.
Each cell has all three runs, in order. Times are in ms, from when a request was due until it was saved and shown.

| | 492499d6 | 0a0a91ed |
| --- | --- | --- |
| Revert with its report, p50 | 108, 122, 103 | 39, 37, 38 |
| The same, p90 | 178, 232, 150 | 92, 82, 90 |
| The same, p99 | 295, 420, 240 | 287, 205, 170 |
| Preview, p50 | 107, 128, 98 | 90, 90, 85 |
| Preview, p99 | 426, 627, 197 | 410, 239, 277 |
| Undo, p50 | 69, 89, 67 | 70, 53, 63 |
| Undo, p99 | 130, 160, 130 | 340, 182, 140 |
| Keystroke, p50 | 16.8, 23.3, 16.4 | 20.1, 17.7, 16.9 |
| Keystroke, p90 | 37, 65, 35 | 63, 61, 59 |
| Keystroke, p99 | 82, 155, 67 | 95, 77, 75 |
| The slowest keystroke | 342, 487, 221 | 1,532, 202, 257 |
| Agent's edit, p50 | 27, 44, 27 | 55, 53, 51 |
| Agent's edit, p99 | 90, 160, 80 | 110, 91, 85 |
| Peers' processor time for one edit, µs | 708, 791, 714 | 740, 705, 734 |
| The largest peer, MB | 747, 736, 750 | 698, 729, 707 |
| Edits a second | 9,998, 9,730, 9,977 | 9,974, 10,039, 10,463 |
| Reverts, each with a preview | 74, 78, 71 | 63, 85, 87 |
| Undos | 18, 13, 20 | 24, 14, 22 |
| Requests that failed | 0, 0, 0 | 0, 0, 0 |
| Clients that moved, with no fault | 0, 3, 0 | 61, 0, 0 |
| Texts right | 18,083, 17,917, 18,103 | 18,152, 18,083, 18,068 |
| Texts wrong or unchecked | 0, 0, 0 | 0, 0, 0 |

## What this shows

- **Reverts gain at the median and at p90.** With under 100 in a run, the p99 of reverts, previews and undos is just the slowest one. For reverts the two ranges overlap there, and both are far from the target of 25 ms.
- **Readers pay.** An agent's edit takes twice as long at the median as in the release's two quiet runs, and a keystroke 25 ms longer at p90. The likely cause is that a busy peer [holds news for readers](../reverts-first.md) for up to 60 ms. That was not timed by itself.
- **No gain in processor time.** The medians are 714 and 734 µs, and the ranges overlap.
- In the first run of 0a0a91ed, 61 clients moved. The three that were printed had found one peer silent. The cause is not traced. The load counts the 924 edits near those moves apart, and their p99 was 58 ms.
- The release's second run was disturbed: the machine's cores waited 14 s for their host, against 0.5 to 3 s in the other runs.
- It says nothing of 50,000 edits a second, or of peers with several cores.

## Method

One otherwise idle virtual machine with 32 EPYC cores. The two commits ran in turn, the release first, with no untimed run. Each used its own `retract-bench` and `compare/main-job`, and made its own documents from the same contracts.

```sh
cargo build --locked --release -p retract -p retract-bench
export DOCUMENTS=12000 RATE=10000 WARM=30
MEASURE=0 taskset -c 0-29 compare/main-job target/release job CONTRACTS...      # once
RAMP=12 MEASURE=60 FLOOR=0 taskset -c 0-29 compare/main-job target/release job CONTRACTS...
```

The timed runs of 0a0a91ed also had `LOAD_FLAGS=--one-call`, so that both time a revert with its report.

A first attempt timed nothing, because a request to the release passed its limit of 20 s while the documents were made. For the second, that limit in `create` (`load/corpus.rs`) was raised to 120 s in both checkouts. The timed load does not use it.

Later commits, up to 42db5a43, were not timed. They change the default memory under a limit, and which agents an overloaded peer closes.

# 0.7.0 against 492499d6

The same method, with the floor after each run, once [the early hold](../reverts-first.md#the-early-hold-on-news-taken-out) was out. The code is 1c62870b with fa78531e and 665a30f4.

| | 492499d6 | 0.7.0 |
| --- | --- | --- |
| Revert with its report, p50 | 106, 100, 126 | 33, 35, 36 |
| The same, p90 | 180, 186, 210 | 98, 86, 58 |
| The slowest | 289, 247, 391 | 165, 186, 103 |
| Revert shown to all, p50; the slowest | Not timed | 10, 10, 11; 28, 25, 26 |
| Preview, p50; the slowest | 107, 106, 123; 305, 369, 401 | 73, 78, 79; 257, 230, 224 |
| Undo, p50; the slowest | 78, 84, 76; 139, 133, 136 | 46, 56, 60; 75, 84, 92 |
| Keystroke, p50 | 16.8, 16.6, 21.0 | 13.2, 13.3, 13.2 |
| Keystroke, p90 | 37, 35, 54 | 32, 31, 31 |
| Keystroke, p99 | 84, 71, 143 | 56, 52, 50 |
| Agent's edit, p50 | 26, 27, 34 | 26, 27, 27 |
| Agent's edit, p99 | 93, 86, 128 | 79, 74, 72 |
| Peers' processor time for one edit, µs | 725, 732, 801 | 707, 720, 726 |
| The floor's, µs | 324, 319, 348 | 317, 320, 335 |
| The floor's p50; p99 | 3.5; 10.5 | 3.5; 10.5 |
| The largest peer, MB | 741, 745, 760 | 727, 740, 761 |
| Reverts | 75, 84, 82 | 67, 75, 68 |
| Requests that failed; texts wrong or unchecked | 0; 0 | 0; 0 |

The regression is gone. An edit still costs 2.2 times the floor. In the release's third run the cores waited 54 s for their host, against 1 to 3 s in the others.
