# The saved rule

> **Partly replaced.** Who may confirm a save now follows from [the document's list of holders](holders.md), and not from the ring.

## The problem

An edit is saved once it is durable on its origin and on one other machine, with all its ancestors. The wait for that
is in every keystroke's and every revert's time, and a dead replica must not lengthen it. The answer must also be true
when a client asks again later, on another peer, or after a restart.

## What was built

The origin appends the change to its log and pushes it to the other replicas in the same turn of the loop. A home
answers `Stored` once its own log is durable past that change. The first such answer from another machine, together
with the origin's own `Durable`, saves it.

Ancestors need no bookkeeping. A peer applies a change only after its parents, logs changes in the order in which it
applies them, and the log becomes durable in order. A change that arrives early waits, unlogged and unanswered, while
the replica pulls what it lacks from the origin.

A push is sent once. If it has no answer after 250 ms, or when a link comes up, the origin sends `Confirm` with its
whole version. That needs no earlier message to have arrived, and the answer covers every change written before it. So
unsaved changes that nobody waits for fold into one counter per document, and a peer can stay alone for any time.

A peer keeps no record of what was saved. Asked about a change that it does not have in flight, as after a retry or a
restart, it runs a `Confirm` round. That costs one round trip, and cannot be wrong after an old disk.

**Rows.** Changes written to one document in a row later came to share one push, one mark and one answer, to
[save processor time](ticks.md#rows). They need not be each other's ancestors, so a replica answers only when it holds all
of them, and what follows a change that lacks a parent waits with it. A row closes as soon as the logical clock moves for
any other reason, because a `Confirm` sent meanwhile would cover the row's mark and not its later changes.

## Options

These were decided by reasoning. Only the chosen one was built, except where there are figures.

| Option | Why not |
| --- | --- |
| Answer with the replica's version, and test whether it includes the change | The test walks the graph since the older of the two, for every answer. A document with 100 writers has dozens of heads. |
| Put the origin's version in each push, and answer when all of it is durable | That version includes third parties' changes still in flight, so one slow peer would delay others' saves. |
| Count frames per link, and answer with the count | It is true only if no frame is lost or reordered, and it means nothing after a redial. |
| Ask one replica, and others after a timeout | It saves a packet per edit, but then a dead replica costs that timeout. Two homes are asked to answer at once, and the rest when they next send anything. |
| Store which changes were saved | A second write for each edit, to save a round trip on rare retries. |

Answers echo a reading of the origin's logical clock, which starts at a random value. An answer meant for an earlier
life of the process thus matches nothing.

## Who counts

Only a home confirms. A laptop may never come back, and a peer that is handing its copy on has stopped. The origin, not
the replica, checks that the answer comes from another machine, by the machine names in the roster. A peer whose disk
has failed confirms nothing until it is started again.

`saved: false` is a promise too: that the change is durable here. A request whose wait has run out therefore goes on
waiting for the local fsync, and fails if that does not come.

## What went wrong

- The first version could evict a document that had an unconfirmed change with a client waiting. If the reload found
  that change damaged, a `Confirm` of what was left would have been taken to cover it. This was found by reading, before
  any run. Such a document now stays in memory.
- A replica that lacked a parent would not pull it while any other pull of the document was open. If that other pull
  was from an origin that had just died, saves would wait for the link's timeout of 2.5 s. Also found by reading. A pull
  that has made no progress for 150 ms no longer blocks another.
- The guess that CPU time would limit saves was wrong. On real machines packets ran out first: see
  [batching.md](batching.md).

## Evidence

`crates/retract-sync/tests/stories/saving.rs` stalls each disk in turn, puts two peers on one machine, withholds a
parent, and asks again after a restart. The simulator checks every `saved` answer against the bytes that would survive a
power loss at that instant.
