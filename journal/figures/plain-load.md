# The plain load: 10eb23d3 against ab9a881 and 4fccd6a

Ten one-core peers, 12,000 documents of random words, 4,300 authors, no TLS. **0.7.0 is far slower here than ab9a881,** whose rules for reverts were simpler. It keeps up with 50,000 edits a second only by answering seconds late.
The first version carries neither rate. Each cell has every run, in order, in ms.

| 50,000 edits a second | 4fccd6a | ab9a881 | 10eb23d3 |
| --- | --- | --- | --- |
| Edits a second that succeeded | 3,092, 4,683, 4,714 | 49,786, 49,784, 49,845 | 49,787, 49,805, 49,751 |
| Revert, p50 | never | 28, 20, 29 | 1,933, 2,474, 2,392 |
| Revert, p99 | never | 110, 57, 137 | 7,668, 13,435, 14,418 |
| Keystroke, p50 | never | 37, 28, 38 | 342, 354, 261 |
| Keystroke, p99 | never | 125, 86, 193 | 2,441, 2,376, 3,654 |
| Requests that failed | Over 900,000 | 0, 0, 0 | 1, 6, 105 |
| Texts wrong | 25, 35, 9 | 0, 0, 0 | 0, 0, 0 |
| The largest peer, MB | 562, 495, 524 | 355, 357, 359 | 535, 533, 569 |

| 25,000 edits a second | 4fccd6a | ab9a881 | 10eb23d3 |
| --- | --- | --- | --- |
| Edits a second that succeeded | 15,454, 16,139 | 24,838, 24,844 | 24,968 |
| Revert, p50; p99 | never | 13, 13; 45, 37 | 34; 1,335 |
| Keystroke, p50; p99 | 1,327, 77; never | 10, 11; 32, 28 | 55; 299 |
| Peers' processor time for one edit, µs | 384, 384 | 279, 296 | 334 |
| Texts wrong | 8, 64 | 0, 0 | 0 |

- The old releases' waits leave out those near a move. In ab9a881 that was at most 5 reverts of a run, the slowest of which took 264 ms. Counted that way, the median of 10eb23d3 at 50,000 is 1,860, 2,196 and 2,089.
- The old releases' reverts include their report. With it, the median of 10eb23d3 at 50,000 is 1,974, 2,490 and 2,425.
- One revert of 10eb23d3 failed in each of its last two runs at 50,000, and one text in each could not be checked.
- The generator of 4fccd6a counts a replica that is only behind as wrong.

## Method

One quiet 32-core EPYC virtual machine. The three ran in turn, oldest first, each with its own `retract-bench` and documents, under today's script. The old ones have no `retract found`, so its failure was ignored.
Time ran out before the second run of 10eb23d3 at 25,000. The long history of [the page of figures](../../docs/speed.md) ran on the other three cores meanwhile.

```sh
export DOCUMENTS=12000 FLOOR=0 RAMP=5
RATE=10000 WARM=10 MEASURE=0 taskset -c 0-28 compare/main-job PROGRAMS job    # once
RATE=50000 MEASURE=20 taskset -c 0-28 compare/main-job PROGRAMS job
```
