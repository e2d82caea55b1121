# The long tail: why a busy cluster tipped over

## The problem

Near 50,000 edits a second the same documents gave a revert's p99 of 98 ms in one run and 5 s in the next. The slow reverts were asked late, because their agent was behind, or came near a client's move.
Profiles show who has the processor, and not who waits. So these figures are from builds of 6a2158d7 with timers around each queue, job, copy and step of a revert. None had link-time optimisation, and the timers were not kept.

## The hottest document

`retract-bench create CONTRACTS --count 60000 --shards 600 --replicas 3`, and then `load --rate 50000` on three one-core peers. The generator needs 1.2 cores of its own. On the peers' cores, it is what one measures.
One run of 60 s, in which the host took 6%. A keystroke took 30 ms typically and 198 for the slowest 1%, and an agent's edit 34 and 897.

| On the three loops | Count | Median, ms | 99% | Sum, s |
| --- | --: | --: | --: | --: |
| One key of a person, with its exact answer | 90,633 | 0.40 | 4.4 | 52 |
| Writing frames to 107 clients | 18,697 | 0.73 | 5 | 18 |
| Waiting for the commit | 20,796 | 0.19 | 3 | 8.9 |
| An agent's request, of 3.4 tokens | 10,200 | 0.35 | 6.2 | 7.5 |
| Copying the document | 78 | 6.7 | 23 | 0.6 |
| **Off them:** a preview or a report | 51 | 290 | 720 | 14 |
| An agent's late request, of 69 tokens | 35 | 92 | 600 | 4.5 |

Two guesses were wrong. A document's other edits do not wait for a draft on a copy, but only for the copying. And no author was slowed by their account: 21 waits, of 3 ms at most.

## Five causes

| Cause | Change |
| --- | --- |
| A late writer's keys were judged as so many pastes, and went to a copy. That made them later. | [They count for less](bugs/late-writers-stay-late.md). |
| People who wait send more keys at once, so they fill any time that they are given. Agents and returning clients were left a tenth of the requests' time, which is less than they need. | Each gets half as much as people do besides. |
| A preview ran at the loop's own priority. So it took half of a core, of which the loop needed more. | A look *fades*: after 10 ms it has a quarter of the loop's weight. |
| Busy loops looked like bad links, and [peers handed each other their clients](bugs/equally-busy-peers-called-themselves-sick.md). | A round trip allows for the loops at its ends. |
| Under strain a round took 11 ms, and a revert waited for one at each step. | A backlog is served in rounds of 2 ms. Commits and frames still leave once a tick. |

### The first four together

Three six-core peers and eight generators on one quiet machine of 32 cores, at 44,000 edits a second for 35 s. There were 12,000 documents, of which 600 were busy as in the full firm. All runs used one folder, in this order,
so **each had older documents than the one before.** The first also had an eighth of the others' snapshots. No text was wrong.

| ms | Before | After | Before | After | Before | After |
| --- | --: | --: | --: | --: | --: | --: |
| Taken by the host | 0.1% | 5.9% | 0.1% | 0.1% | 0.1% | 0.1% |
| Edits that were planned on a copy | 657 | 64 | 1,322 | 24 | 1,601 | 108 |
| An agent's edit, 99% | 200 | 214 | 737 | 202 | 1,441 | 234 |
| Every revert: median; 99% | 17; 101 | 38; 227 | 28; 137 | 24; 113 | 30; 1,409 | 30; 528 |
| Every keystroke: median; 99% | 22; 189 | 72; 901 | 48; 1,032 | 40; 663 | 51; 4,882 | 55; 1,769 |
| A preview: median; 99% | 109; 473 | 223; 1,105 | 129; 510 | 165; 880 | 129; 2,261 | 188; 1,507 |
| Clients that moved; requests that failed | 18; 0 | 9; 0 | 26; 0 | 53; 0 | 571; 4 | 45; 0 |

Agents now keep up, and the last pair no longer tips over. The gain for reverts and keys is not outside the spread of the runs before. The first, second and fourth change were not timed apart.
These runs do not show the false sickness, which needs a host that takes more: a story does.

### Fading by itself

The hottest document, 40 s, one build with a switch, in turn. The host took under 1%.

| ms | Equal | Fading | Equal | Fading |
| --- | --: | --: | --: | --: |
| Keystroke: 90%; 99% | 20; 38 | 18; 47 | 28; 95 | 17; 26 |
| Preview, median | 367 | 338 | 324 | 426 |

It is a trade: on full cores a long preview or report takes a third longer. A thread cannot take back a lowered priority, so each such job has a thread that ends with it. The revert's own write never fades.

At first every look faded. That half undid an older fix, by which a report does not starve among other programs, and `promise_report_starves.py` missed it because the thread had ended before it looked.
Now only a look beside a loop that works in ticks fades, and the script watches during the call.

### Short rounds by themselves

The hottest document with more than its loops can take: `--rate 85000 --run-edits 300`, 30 s, about 100 reverts in each run, in turn. A first run without them is left out, since its ports were taken.

| ms | Short | Long | Short | Long | Short | Long | Short |
| --- | --: | --: | --: | --: | --: | --: | --: |
| A revert since it was asked: median | 38 | 43 | 32 | 44 | 42 | 42 | 38 |
| 90% | 66 | 79 | 56 | 89 | 63 | 89 | 92 |
| 99% | 103 | 120 | 91 | 320 | 93 | 124 | 379 |
| Keystroke, median | 96 | 93 | 84 | 100 | 101 | 95 | 87 |

About 5 ms at the median, and a quarter of the 90th percentile in three runs of four. The machine's other cores were overloaded throughout. It was not run at full size by itself.

## A revert's wait

From the second pair of the full-size runs, before the short rounds.

| ms | Median | 99% |
| --- | --: | --: |
| Selecting | 0.1 | 5 |
| Planning and applying | 0.7 | 14 |
| The save: a turn of the replica's loop, its apply, a commit of 1.5, and a turn of this loop | 11 | 62 |
| The receipt | 0.0 | 0.1 |
| **The whole call,** with its waits for the loop | 12 | 96 |
| **Saved and shown to all,** from when it was asked | 24 | 113 |

So half of the median lies outside the call: the request waits for a turn on the lane that has its connection and on its document's, and the slower replica for one before it shows the revert. The engine has a thirtieth.

## The hottest document again

cc387212, which also has the engine's first cheaper steps and copies. One run of 255 s on three one-core peers, whose disk other work shared. No request failed and no text was wrong. **It misses the target after the first minute.**

| ms, by the minute | First | Second | Third | Fourth |
| --- | --: | --: | --: | --: |
| All edits, 99%, in stretches of 9 s | 30 to 47 | 32 to 145 | 52 to 561 | 53 to 10,879 |
| A person's key on the loop, median | 0.22 | 0.21 | 0.20 | 0.22 |
| An agent's request on the loop: mean; 99% | 0.28; 1.7 | 0.65; 5.8 | 0.77; 8.1 | 1.1; 11 |
| A revert's write on the loop, median | 5.6 | 11 | 17 | 22 |
| A preview, median | 375 | 467 | 668 | 676 |
| The document, MB | 11 | 24 | 40 | 57 |

What grows is the engine's work in redrafted clauses. In the fourth minute a commit took 1.7 s, and one peer handed on its 66 clients. The others then had a backlog for 12 s, and by the end the p99 was 53 ms again.

## What stands in the way

- **The hottest document's lane.** People's keys were 190 of the loops' 585 seconds, and agents' tokens 15. A key steps over all that has crossed it, so a typist who waits twice as long sends half as many requests at twice the cost.
  That share does not shrink by batching. The lane fills, and all its documents wait: keys in the busiest took 130 ms at the median, against 31 in quiet ones, and both had a p99 of 0.6 to 1.2 s. No order of work cures that.
- **The loops wait for their cores** for 125 s against 585 of running. Commit threads ran for 70 s, at 250 commits a second on each lane, and snapshots and other upkeep for 145.
- **Stalls of over 5 ms,** for each lane and second: 0.7 by the node's chores, 0.6 by writing frames, and 1.5 by one request. They include the time without a core. A copy for a preview took up to 208 ms.
- **Jobs on a document of over 32 MB run one at a time,** since each is taken to need four copies of it. In the fourth minute above, an agent's draft waited up to 2.6 s for a worker, and a preview or report 0.7.
- **On a disk that commits within 1 ms the loop waits for that in each tick,** which was 30% of its time above. Not waiting while there is a backlog gained nothing: under the overload above,
  a keystroke's median was 76, 86 and 70 ms, against 80, 64 and 80.
- **A look or a revert that runs out of steps on the loop begins again** on a copy. No edit does: those are judged beforehand. In these runs no revert did either.
