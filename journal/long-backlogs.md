# Healing a long partition

## The problem

Replicas must agree within 5 s of a heal. Ten minutes of the hottest document is 1.2 million changes, and a real peer had
taken 7.8 s for 550,000, though the engine alone applies 1.8 million a second.

`compare heal` was written to show it: 100 authors on two sides, three peers on a core each. Each writer lags six changes,
so a change names about seven parents and takes some 350 bytes. The engine's benchmark has one parent to a change. That
is much of the gap, and I had not expected it. All figures are single runs on a machine at a load of 10 to 35.

As changes, the heal took 23 s. The cut-off peer spent 14 s on its loop, 5 s compacting the log that it had just written,
and 2.5 s on the disk's threads. Hashing was the largest part. A sender stores few hashes, so it hashed every change twice
to build it again, and the receiver a third time.

## Options

| Design | Result |
| --- | --- |
| Tune the slices: one hash at the sender, quicker graph look-ups | Both were done and help every short pull, but were not timed alone. On paper they leave over 4 s of the receiver's core, and 400 MB on a link that carries 38 MB/s at 80 ms. Every watcher would also be sent every change. |
| Take the sender's snapshot on trust, and apply one's own changes to it | Not built. A peer checks the hash of all that it receives. |
| Load the snapshot on a worker, and feed its changes through the loop in slices | Not built. It saves the wire and the sender, but not the log or the watchers. |
| **Load it on a worker, apply its changes to a copy there, store the copy as a snapshot, and swap** (e7140e1) | **2.8 s** |

The last hashes each change once, which is also its check, and logs none. The log's rule that a durable change has durable
ancestors holds because the swap waits until the snapshot is durable. Watchers get the net patches as one change, so they
keep their connections and do not resend ten minutes of unsaved edits.

The price: the peer holds up to three copies of the document for some seconds, and watchers do not see the backlog's
changes one by one. So it is used only from 50,000 operations, and a thirty-second of the history.

## What went wrong

**The swap made every writer's base ancient.** With one typist on each peer the worst echo was 700 ms, nearly all of it
walks over the backlog to find what a base lacks. With 33, each would have had a keystroke in flight at such a base. The
replaced document knows just those bases, so it is now kept and builds their changes (3263936). The patches for watchers
are found from the lengths of runs, without a walk.

**Real offices stalled anyway.** On machines 80 ms apart, a 12 s cut pinned several peers for 20 s, before that fix and after
it. My benchmark had missed it, because there a change has about 7 parents and over a long link it has dozens. Every parent
went through the walk's heap. Each change is now queued once (e8f4a4c). With about 50 parents to a change:

| Finding what a base lacks | Before | After |
| --- | --- | --- |
| A base from the other side, 20,000 changes away | 77 ms | 9.6 ms |
| A recent base that was never this peer's version | 470 µs | 29 µs |

The walk then got an early stop too (af7261c). [load-at-scale.md](load-at-scale.md) has the runs on real machines.

**The simulator found three faults,** with merges from 10 operations on.

- Seed 1857: a guest handed its copy off in the middle of sending it, and the receiver waited 10 s for the next part. A
  sender that has no snapshot now says so.
- Seed 4983, an old fault: a first copy's snapshot erased a run's opening that had arrived before it. No such opening had been confirmed.
- Thirteen seeds in 3,000 failed from an eviction rule made at the same time; see [peer-pauses.md](peer-pauses.md#memory).

**My priority for workers starved the merge.** The fault check then saw documents lag 5.4 to 6.7 s on a machine whose cores were all
busy. A merge of 42 ms had waited up to 1.1 s for a core at nice 10, and before that up to 4.3 s for the document's compaction.
Merges and their exports now run at the loop's priority, and supersede a compaction. With 99 typists, three heals took 3.0 to 3.9 s
before that and 2.6 to 3.0 s after, at a somewhat lower load.

## What is left

The loop still copies the document, once to send it and once to merge, and at the swap it applies what was typed meanwhile.
In `compare heal` that last step takes about 0.4 s, because all typists on both sides type at one offset and the engine
sorts thousands of concurrent siblings. The other stalls are 0.1 s or less. A second round on the worker would shorten it,
and was not built.
