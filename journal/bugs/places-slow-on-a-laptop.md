# `places` took over 12 s on a laptop

Fixed. It broke F9, and the promise checker found it.

**How it shows.** After the last heal, the black-box checker asks all replicas of a document for `places` at once, and waits 12 s. At 08c514c the laptop gave no answer in seeds 5 and 8801.
It is not known whether one would have come. The laptop answered for another document meanwhile.

| Seed | Reverts | Servers, s | Laptop, s |
| --- | --- | --- | --- |
| 8801 | 271 | 2.7 to 3.3 | Over 12 |
| 5 | 395 | 2.5 to 9.1 | Over 12 |
| 1 | 335 | 1.0 to 1.6 | 4.3 and 5.0 |
| 3 | 315 | 1.3 to 1.9 | 5.6 |

**Cause.** The order in which the laptop had got the changes. A review asks thousands of times whether one writer had seen another's edit, and each answer walked the graph. A walk ends early at a change that had seen
all that arrived before it. A laptop holds its offline changes long before others have seen them, so it has few of those. One document with 269 reverts took 2.3 s as the laptop had stored it, and 0.65 s as a server had.

**Fix.** Once walks have cost 16 steps for each segment of the graph, a review builds `history/lanes.rs`, which answers without one. All the reverts of one `places` share it. The two copies now take 0.56 and 0.49 s, with the same answer.

**Test.** `places_take_about_the_same_work_in_whatever_order_the_changes_arrived`: 79 million steps against 1.1 before, and 1.2 against 1.1 now. `lanes::tests` compares the answers with a walk's.

Seeds 5 and 8801 of the checker then passed, once each. The laptop's longest answers took 3.4 and 1.7 s, and the servers' 4.7 and 3.2.

**Cost.** Up to 32 MiB during a review. A graph that would need more, such as a million segments with ten writers at once, is walked as before.
