# One key, one change

> **Partly replaced.** Reverts, undos and settlements [have since left the agreement](reverts-need-no-quorum.md).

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

## Back to one round trip

Under load a revert's median had risen, and with more than three holders or from a laptop it took more than one round trip. Six one-core peers took 5,000 edits/s, with about 110 keyed reverts of 200 edits in a run.
These are single runs at a load of 40, so compare each revert with the keystroke beside it. Medians are in ms.

| | Before agreed keys: revert, keystroke | With them |
| --- | --- | --- |
| Mostly three holders | 16.9, 13.6 | 20.6, 13.8 |
| Seven holders | 14.2, 10.9 | 24.6, 15.7 |

Profiles of the first row had 23,500 and 23,400 samples, and nothing of the agreement among the first twenty functions. So keystrokes pay nothing, and a revert pays for its second commit, which takes 3 to 4 ms on that disk.

| Option | Gain | Verdict |
| --- | --- | --- |
| Call a change saved once its plan is chosen | The second commit, and one round trip from anywhere | Not built. A saved change could then be in no document. Catching up, `in_touch`, sweeps, backups and giving a machine up would all have to read votes, and a holder votes only after it has caught up. |
| The key names the peer that owns its first ballot | Two votes | Needs every client, and is unsafe among new holders |
| A pair with the oldest holder of the list | Two votes | A new holder and that one can both have missed a plan. With founders alone it is safe, but fades as documents move. |
| **A pair with any fixed holder, under a list that all have stored** | Two votes | Built (`agreement/accord.rs`) |
| **A laptop takes a holder's sealed `Written`** | Half a round trip | Built. It had waited for the answer to its own push. |

| Messages in a row until saved | Before | Now |
| --- | --- | --- |
| On one of three holders | 2 | 2 |
| On one of four to seven | 3 | 2. It is 3 if the first voter is silent, or a holder has not answered since the document was opened. |
| From a laptop | 4, all on its own link | 3, of which 2 on its own link |

Three is the least for a laptop while "saved" means that a holder has the change: two holders must hear it, one must hear the other, and answer.

The accord costs two small messages for each other holder when such a document is opened. Pairs also bring larger lists the tie that three holders always had: two first tries, and then a silent holder. `status` counts those as `undecided`.
The test of every split covers pairs. 300 random stories of keys among four to six holders passed. Without the accord, `a_new_holder_makes_no_pair_…` gives a key two changes.

**The copy for an edit.** A bare keyed edit took 4.6 ms in a new document and 11.2 ms after 300,000 keystrokes, against 0.7 and 1.5 without a key. The difference is the copy, which holds the event loop.
A draft cannot be taken out of a document, and a plan that names steps in place of bytes would let one holder refuse what another has written. So the copy is kept for a minute, and the next edit brings it up to date (`spare.rs`). The first still pays.

**Two first lists.** Seeds 6100003947 and 6100005233 each gave a key two changes, where a keyed create had been taken twice while machines joined. The lists shared two holders, and each side went on without the one that the other had.
Each side must be able to do without one holder, and holds nothing that shows the other. Waiting until all have stored a first list would stop keyed writes in every document that is created while a home is down.
So that is a stated limit, and the judge excuses a key only while one of its writers lacks such a list.

## One path in the service

Nine files each looked for an earlier try before they wrote. Only two of them looked again after a refusal, although in all of them the first try can arrive while the retry waits, and be the reason for that refusal.
`Handle::once` now does both for edits, Ctrl-Z, reverts, undos, settlements, restores, shares and attributes. It takes the write as a future, so each route's checks stay in its own file.

A `WriteSpec` with fields for needs and repeats was considered and dropped: what a repeat answers differs in every route, so those fields were the old code under new names.
The import of a Word file keeps its own steps, since it agrees on two keys, the caller's and the file's.
