# A revert in a document where everyone is typing

## The problem

In the main job's hottest document a revert took 9 to 30 ms to write, a preview 270 ms and a report 150. `retract-bench engine` showed none of that: it has one typist, far from the agent.

## The harness

The hottest document was taken from a real run (`create --count 60000 --shards 600 --replicas 3`, `load --rate 50000 --seconds 200`, then `retract backup`): 560,000 operations, 380,000 characters, 100 authors, eight runs in each agent's clause.
A scratch program received its changes again in order. At each of the 56 reverts it previewed up to 1,000 changes earlier, reverted on a copy, and asked for the report 40 changes later. It timed each step on the thread's clock and hashed each result.
The long history is that of `compare part RECORDINGS retract big`, saved once. The machine carried a load of 50 to 160 throughout, so trust the ratios.

## What was found

**The preview almost never served its revert: 52 of 56 counted as disturbed.** There were two causes.

- A typist who erases a letter and types it again withdraws those keys. Any decision about a run made all of that run news, so a hundred typists passed the limit of 20,000 operations within a second.
  The whole run matters only because such a step makes it count as stirred. One that was stirred after the reviewed edits ended cannot become more so, and now only the withdrawn keys are followed.
- Repairs claimed their lines and 512 characters on each side, which is both neighbours' clauses. They now note what they read: the words at a seam, a strip, and whole lines only where a line end is in question.

**Half of a preview was hashing.** A report names the change behind each mark, and in this document those lie in 45 blocks. The ring of recent hashes now keeps as many finished rounds as other runs wrote in the last, up to 128, shared with copies.
A lone writer keeps none. A fixed number would have cost 4 MB in each of 600 busy documents.

**Breaks at a distance** are most of what is left, and no kept finding can spare them, since somebody types a capital or a digit every few milliseconds. Reading text no longer searches the tree after each hidden fragment,
others' numerals are read once and not twice, and asking whether a word names a level allocates nothing.

**Among 3 million keys** the plan asked of each hidden stretch since when its operations had stood. Each chain now lists the other chains that bear on it (`History::bind`), so the question is asked once for a chain, and unpacks nothing.
With little later work, `newcomers.rs` starts from the slots that others touched, and passes no other text. A report there unpacked every old chain to tell its last edit from its closing, which it seldom needs to know.

## What it gained

Means in ms of a core, in three runs on six cores of their own, side by side. The third column also has the shared graph and the other work on an edit's cost. All results hashed alike, but for a field that passages have gained since.

| | 6a2158d7 | With this work alone | And the rest |
| --- | --- | --- | --- |
| Hottest document: a previewed revert, planned and applied | 12.8, 12.9, 13.7 | 4.9, 5.0, 5.0 | 1.7, 1.7, 1.8 |
| The slowest of those 29 | 24, 26, 29 | 9.2, 9.2, 10.8 | 3.4, 3.5, 3.6 |
| One with no preview, in one run | 9.6 | 7.7 | 5.6 |
| Previews that counted as disturbed for `moved`, of 29 | 27 | 2 | 2 |
| A preview | 173, 173, 184 | 103, 105, 105 | 97, 105, 107 |
| Its report | 98, 99, 105 | 58, 59, 60 | 55, 59, 60 |
| 3 million keys: a revert with no preview | 61, 62, 70 | 8.1, 9.3, 9.5 | 9.3, 9.5, 10.3 |
| Of that, turning the text, as at a replica | 3.3, 3.4, 3.7 | 2.8, 3.4, 3.4 | 3.3, 3.4, 3.6 |
| Its report | 89, 89, 96 | 22, 25, 26 | 25, 25, 27 |

The hot reverts ran on a fresh copy, whose first change had to move the whole graph until that was shared. That is probably the 3 ms between the last two columns, and a peer does not pay it. The first column may also hold up to 2 ms of glibc tidying up after the last copy.
In single runs on the busy machine, the kept preview and the hashes took a preview from 200 to 161 ms and a report from 120 to 97. The cheaper breaks then took them from 161 to 116, and from 101 to 65.
`retract-traffic count --digest` gave the same for 1,500 stories from seed 93,000,000 and 300 aged ones from 94,000,000. Nothing here was timed on real peers.

## What changed in the output

A gap of over 256 hidden stretches used to count as a place that someone had come near, but only if there was much later work anywhere. The revert then wrote conditional soft spaces there, against a racing revert of the older runs, which it writes at no other quiet place.
Those were the repairs that an earlier trial lost. The hidden text of settled runs now never counts. No digest showed a difference.

## Not done, and why

- Following the later work in the long history, with its decisions indexed by time, as the last leads proposed. Its 80,000 keys are about as many as the fragments to be passed, so it would gain nothing there.
- Finding the bound chains by reading a chain's effects, with no index. That unpacks some 150 chains, which is 4 ms.
- Keeping breaks at a distance from the preview. Each check would need its own rule for when it is stale.

## What stands in the way

- **Turning the text grows with the clause's age:** 0.3 ms for its first two runs and 1.4 for the last two, at every replica, in a document written under edit rules 6. Probably each run's claims on the drafts before it are the cause.
- **A revert that no preview serves** still takes 2 to 9 ms by age, and up to 14. Half is reading the strips at the 20 corrections, hidden drafts included, and a third is turning the text three times.
- **A preview's profile is flat.** Breaks at a distance are 44%, of which fetching others' edits is a third and reading the whole text a fifth. Words that nobody wrote take 12%, the contested passages 12% and the spots 10%.
- **Among 3 million keys the target of 5 ms is missed.** Passing the hidden fragments by their marks' chains takes about 4 ms, beside the 3.3 of turning the text.
- **`places`** is as quadratic as it was. Each standing revert's survey passes all the later hidden text in its lines.
