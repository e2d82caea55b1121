# Why the word engine is still switched off

> **Replaced.** The word engine and its model never ran on a peer, and are deleted. 492499d6 is the last commit that has them.

On the branch `words`, a region's reading is now kept and grows by each key. That cured its cost: a key takes 2 to 40 µs, and the big revert 3.8 ms against 38.
The judge of drafting failed 8 of 500 unseen stories with every ingredient, where the old policy fails half, and 8 of 2,000 with none, against 8.7%.

We still kept the old policy. The judge reads prose, and three denser checks found faults of a worse kind, which the old policy does not have:

| Check | Found |
| --- | --- |
| The load on ten peers | A plain key at an old base landed ten characters off, on every replica |
| The simulator and `random_faults` | Two texts for one version, and patches that did not lead to the text |
| The engine's random histories | 15 of 16 parts failed, in five different ways |

Most come from what makes a reading cheap: a kept page, a skipped block, a key that is watched only later. Each must give what a whole reading gives, and the tests
against the model did not look at past versions or at spare checkouts.

**My mistake** was to run the whole suite only twenty minutes before the end. The random histories had been too slow to run, so nobody ran them once they were not.
Run the slowest checks first after a change that is meant to make them quick.

Features went to this line first and were merged into `words`, so keeping them cost only some cherry-picks.
