# One key, one change

## The problem

Each peer planned a keyed request from its own state, so a retry on a second peer made a second change. Servers then merged the copies in the background, without knowing which had
been saved. That took 2,400 lines and as many of tests, and nine known issues came of it. In the worst, a saved retry was withdrawn for a stranded first try.

The promise checker's seed 82002 showed that one call is enough: a revert was saved under one name and listed under another. A relay leaves a paused holder for the next, and the paused one
takes the request when it wakes. That cause is read from the code and played as a story. The failing record itself was not traced.

With the merging deleted and nothing in its place, 17 of 150 simulator seeds showed a word twice.

## Options

| Option | Round trips for a revert | Why not |
| --- | --- | --- |
| Go on merging | 1 | No change says which copy was saved. |
| Make a revert that names its version a function of the request | 1 | It needs planning at an old version, and a time and an origin that no peer may choose. Bare calls would still need agreement. Not built. |
| Plain Paxos: ask, store, then push | 3 | The revert's wait is the main number. Not built. |
| Paxos in which the client owns the first ballot | 1, for shipped clients | Safety would rest on a flag, which any proxy may repeat. Not built. |
| **Paxos in which anyone may use the first ballot, once** | 1 | Chosen |

## The argument

A quorum is all listed tenures but one, and at least two. So two quorums share a holder, whichever have joined. None leaves or is struck with a plan open, and its `gone` builds on the written change.
A model of that had no second change in 300,000 stories. A majority of the list gave 28 in 60,000.

- **No `Ask` at first.** A holder votes once in round 0, so only one plan can be chosen there. Fast Paxos wants larger quorums so that a later ballot can always tell which. We keep the small quorum, and let that
  ballot wait in the one case where it cannot: two first tries have split two of three holders, and the third was asked and has gone silent. A vote names those asked, so a holder known to be dead holds up nothing.
  Retries say `resent` and ask first. A test goes through every split of up to seven holders.
- **Everyone learns.** Each holder tells all of its vote, writes the change itself, and says when that is durable. So the change's own push is not waited for.
- **A plan is bytes,** also for an edit. So nothing has to be deterministic, no holder plans anything, and a laptop's plan is vetted like its push. An edit is planned on a copy of the document.
- **Votes are in the log.** A blob costs a rename and two syncs, behind the snapshots.

## What went wrong on the way

- "If nobody answers, nothing was stored" is false without `Ask`: for the 1.5 s in which a cut goes unnoticed, a plan leaves. So `alone` writes the stored plan, and goes to the *first* peer that said `cut_off`.
  A relay's client cannot come back to that peer, so it is told that the write is in doubt.
- A change leaves before it is durable. So even `alone` stores its plan first.
- A leaver waited for its successors to have no open plan, while their plan needed its leaving to reach a quorum. The ninth random story hung on that.
- The log retired a segment in the commit that had condemned it, before its memos were copied. The store's first test of memos found that.
- Trying a silent peer leaves a write in doubt, which forbids `alone`. So after `cut_off` clients try only ready peers, and they ask a peer for its health before a write if it has not answered lately.
- The editor judged its socket's peer by HTTP calls, which had moved on with the write. A tab then stayed on the cut-off peer with the old text.
- A retry could be refused on the sound side while the first try's plan waited for the heal. A caller who then redid the edit got it twice. Now `cut_off` says `pending`, and clients finish such a write alone.
  Closing the key with an empty plan would be neater, but spends a key that an agent's next identical call needs.
- A sweep goes on alone by itself, so its reverts can still have copies. Undoing each lifted a colleague's revert that the retry had seen. Now all but the latest are only cancelled.
- An agent streamed one more word while the revert of its clause was only a plan, and that word stayed. Its edits on that peer now wait until the plan is written.
- We meant a resent edit to skip the check for staleness. But a run's base is often old, and a lost answer mostly means a dead peer. Skipping would overwrite colleagues more often than it would
  find a first try. The retry is refused, and the client calls that uncertain.

## What it costs

Three peers on one machine, release builds, alternately, three times each. The machine's load was about 100 on 32 cores, so every hand-over between threads cost milliseconds. Only the ratios mean much.
Each cell has the three medians in ms, and the worst p95.

| 50 KB document | Before | After |
| --- | --- | --- |
| Revert without a key | 10.3, 19.0, 13.3; 45 | 10.3, 12.0, 13.9; 37 |
| Revert with a key | 9.9, 17.4, 12.2; 39 | 14.5, 16.8, 16.6; 43 |
| Keyed edit with `run` and `base` | 5.5, 7.1, 6.5; 19 | 6.2, 5.8, 8.1; 22 |
| Keyed edit without `run` | 4.3, 7.5, 5.3; 25 | 14.2, 16.6, 19.8; 42 |
| The same in 900 KB | 5.6, 8.2, 7.1; 28 | 18.2, 14.0, 18.1; 37 |

So a keyed revert takes 1.2 to 1.4 times as long as one without, for its second commit. Between offices it still takes one round trip, also with a holder paused or dead. A bare keyed edit takes nearly three times as long, and one
author's go one at a time on each peer. Copying a document with millions of operations for one was not timed.

In 900 simulator seeds, 759 writes had to go alone. In 7, a plan was open when a second holder of its document failed, and the operator had to give the dead machine up before the others could leave.

## Checks

The simulator holds every logged change against all earlier ones with its key. Of 2,400 seeds, 2,398 passed. One wiped the founder before any document existed. In the other a disk was put back
between an `alone` write and its retry, which nothing can prevent, and which the judge now excuses. 256 random stories of keys among moving holders passed. Nine planted bugs are each caught by a story.
The first stories missed two of them, since a holder with a quick disk has written one plan before it hears of the second.
The promise checker passes seeds 82002 and 82417. Its laptop says `alone` from an edit's first try, since the judge counts one `cut_off` as a refusal.
