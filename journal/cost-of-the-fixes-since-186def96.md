# What the fixes since 186def96 cost

`compare/main-job` on the real contracts, with ten one-core peers, 12,000 documents, 10,000 edits a second and `--one-call`, for 60 s.
The two commits ran in turn on 32 otherwise idle cores, each with documents of its own making. No request failed, and every text was right.

| ms until saved and shown | 186def96 | 3aa31606 |
| --- | --- | --- |
| Revert, p50 | 39, 37, 37 | 41, 36, 35 |
| Revert, the slowest of 67 to 85 | 207, 166, 141 | 136, 212, 133 |
| Keystroke, p99 | 50, 45, 41 | **66, 60, 61** |
| Agent's edit, p99 | 69, 56, 51 | **89, 77, 78** |
| µs of the peers for an edit | 720, 749, 718 | 719, 708, 742 |
| Clients that left a peer as silent | 0, 0, 0 | 0, **5, 2** |

The tail of edits is a third longer, and nobody has traced that. The clients that moved all named one peer, so that peer's documents may be the cause.
The fixes that touch an edit's path are those for old drafts, for judging races, for sockets, and for loads that wait for room. They were not timed apart.

**The comparison has a flaw.** Each commit had a cluster of its own, so its three runs share one placement of the busy documents. By a model of the load, the busiest of ten peers has 1.13 to 1.28 times the mean
in four clusters of five. That could lengthen the tail, and make clients leave one peer, at an equal cost for an edit. It is only a guess: both commits have yet to be run on one folder.
By reading, loads that wait for room are unlikely: a short one waits only when the memory is far over its budget, or 32 MB are being loaded.
