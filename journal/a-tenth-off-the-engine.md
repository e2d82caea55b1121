# A tenth off the engine

## The problem

At the firm's peak the engine has 36% of the peers' samples. The aim was to halve that and leave every change, text and report as it is.
**That is missed: it takes 9 to 13% less.** Of the 36 at 6a2158d7, the rules had 12, receiving and decoding 5.7, steps to old bases 3.5, loads 2.7, snapshots 1.5, copies 1.3 and looking for races 1.2.

## How it was measured

A scratch build of three peers wrote down every call of the engine: loads, edits with their bases, received changes, exact answers, copies and snapshots. A small program played each peer's calls again in their
order, and checked that each edit made the recorded change. *The firm* is `compare/main-job` with 2,000 documents, 400 authors and 4,500 edits a second for a minute. *The hottest* is the busiest document of the full job for 40 s.
Neither is kept, and reviews are not in them. The builds were incremental, without link-time optimisation.

Two cores of this machine differed by 30% from one minute to the next. So old and new **shared one core** and ran at once, which made ratios repeat to about 2%.

| Seconds of a core, three runs of the first peer | Before | After |
| --- | --- | --- |
| The firm | 8.13, 9.11, 8.71 | 7.38, 8.20, 7.76 |
| The hottest | 3.99, 4.90, 4.30 | 3.57, 4.35, 3.80 |

The other two peers of each gained 9 to 13% too. The main job itself was not timed.

| Medians of the first run, µs | The firm | The hottest |
| --- | --- | --- |
| A person's edit | 57 to 51 | 90 to 80 |
| A change at a replica | 4.1 to 3.2 | 4.3 to 3.5 |
| Looking for races after it | 0.9 to 0.8 | 2.0 to 1.5 |
| A load | 310 to 328 | |
| A copy | 67 to 84 | 2,400 to 1,100 |
| All snapshots, ms | 517 to 322 | 317 to 188 |

## What each change gained

| Change | The firm | The hottest |
| --- | --- | --- |
| The graph's segments and parents in shared chunks. A bit for each segment's start in place of a search. A step reads a chain's strokes once, and merges fragments only where it changed some. | Within the noise | About a quarter of a copy, in one run on separate cores |
| With that: the same bits for strokes, releases and vetoes in lists by chain, a finger for offsets, a dozen early ways out, and the next row | 6% | 9 to 12% |
| Of that, zstd's level 3 up to 100,000 operations, and always for segments and hashes. Snapshots grow by 4 to 5%. | 2% | 2% |
| Reading the ends of a chain's lists and its leaf together, before a change needs them one by one (`warm.rs`) | 4 to 5% | None |

A copy of a document with 30 typists allocated 201 bytes for each key, and a test now holds it under 40. What is left is a miss in the cache for each chain, run, target and leaf.

Two more are outside the replay, and were not timed. Whether a key's base is far is told from one of its heads, where all were looked up and the graph walked (0.5% of a peer). And `title` had the same bit as `handover/`
in the filter of attributes, so every edit searched them (0.2%).

## Tried and removed: a spare that knows how it differs from the present

In the hottest document a third of the engine's time is stepping the present to a key's base and back, which also tells the editor what crossed its key. That grows with the key's lateness. A spare checkout only goes from one base to the next.
So the commit "Tell what crossed a late key from a spare checkout" had the spare keep the set of slots that show in just one of the two. Each flip in either toggles it, and the patches are read from it without a step.
It is exact, also through reverts and soft spaces, and falls back after a move. The next commit removes it.

| Seconds of a core, one run each | Never | For keys 160 operations late | 64 |
| --- | --- | --- | --- |
| The hottest, on time (keys saved in 10 ms) | 1.94, 1.53, 1.75 | 1.92, 1.54, 1.76 | 2.04, 1.69, 1.85 |
| At 45 ms | 3.21, 3.96, 3.84 | 3.29, 4.04, 3.86 | 3.32, 4.04, 3.92 |
| Overloaded, at 122 ms | 4.55, 3.12, 4.01 | 4.40, 3.08, 3.89 | 4.39, 3.06, 3.83 |
| Made up: 100 typists of single keys, each 70 to 100 keys late | 3.28 | 3.28 | 2.87 |

I had expected the steps of late keys to fall to a quarter. But the spare has to take in every change, successive bases lie further apart than I thought, and a patch costs a search of the tree anyway.
And **late typists send several keys in one edit,** so under overload the rules, not the steps, take most of the time.

## Not built

- **Stepping back only near the key.** A site or a line can lead the rules any distance, and a draft that has read a leaf in the wrong version cannot be taken out again. Plain keys could fall back, and are about half of the steps.
- **Undoing a step from saved leaves,** in place of stepping forward. By instructions it would save a fifth of the steps.
- **Sharing the chains' text between copies.** Loads are four times as many as copies, and each would copy its text once more.

## What stands in the way

A key that needs the rules takes about 260,000 instructions. In fresh text they go to fifteen phases, of which the largest has a sixth, and cutting instructions in a few of them showed no gain by itself.
With each document's calls played in a row, so that its data stays in the cache, the whole replay took only a fifth less. So neither tuning nor the cache can halve it. That takes rules under which fewer keys are judged:
the first letter of a word, its blank, and a backspace each cost three times a plain key, and they are about a third of a typist's keys.

Looking for races did not explain why keystrokes' slowest 1% had risen. It took 0.8 µs a change in the firm, 13 µs for the slowest 1%, and 0.3 ms at most.
