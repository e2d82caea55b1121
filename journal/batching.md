# Sending at once, or batching per neighbour

> **Partly replaced.** The pace for each link gave way to [ticks](ticks.md).

## The problem

The first run on real machines (ten with two cores, 10,000 edits/s) had a keystroke p99 of 57 ms against a target of 20.
The peers used under half a core. Each machine sent 9,000 to 20,000 packets a second, and the virtual network's cost for
those used up its CPU quota.

Up to then a peer put all that one turn of its loop produced into one frame per neighbour. At 1,000 edits/s a machine,
a turn rarely holds two messages for one neighbour, so that was nearly sending at once.

## First, a pace for each link

Each message said how soon it had to leave, and a frame left with its most urgent message. The first two rows are gone
now, and the last two remain.

| Message | Leaves |
| --- | --- |
| A push, or its answer | At once on a quiet link. Otherwise `pace_ms` after the link's last frame. |
| The same, when the origin has nothing else in flight | At once |
| Answers from homes beyond the two nearest, version notices, heartbeats | With the next frame, or within 150 ms |
| Cursors | With the next frame, or within 30 ms |

The second row is there because plain pacing would hold a lone agent that waits for each save to one edit per two paces.

Holding a push only while an earlier one is unanswered, as Nagle's algorithm does, was rejected on paper. With a round
trip of 2 ms it still sends about 1,000 frames a second on the hottest link, where a pace of 3 ms sends 333.

## Measurements

Fifty two-core machines at 25,000 edits/s, one run each. The paced runs also paced the clients' sockets, which is a
separate mechanism, so the fall in packets is that of both together.

| Links | Packets a second, median machine | Busiest machine | Keystroke p50 |
| --- | --- | --- | --- |
| Not paced | 5,811 | 21,410 | 8.6 ms |
| 3 ms | 4,770 | 11,209 | 8.6 ms |
| 5 ms | 4,695 | 10,924 | 9.4 ms |

Pacing halves the packets of the machines that hold the hottest documents, and changes the median machine by a fifth. Most
of a peer's three dozen links carry a message every few tens of milliseconds, and no tolerable delay batches those. Going
from 3 ms to 5 saved 3% of the packets and cost 0.8 ms.

These runs say nothing about p99. The longer answers made agents' bases older, and the hottest document then collapsed
under the cost of edits at old bases.

The pace was 3 ms from then on, through the runs at scale. It then became 1 ms, because 3 ms
[missed the rate of three peers on one machine](peer-loop.md#packets-to-clients).

## Then, few links and one tick

Two things were wrong with that. A pace cannot batch 37 thin links, so [the placement](placement.md) was changed to give a
peer four busy ones. And each link kept its own time, whereas packets that leave together are much cheaper on these
machines: about 135 µs each when spread out, and 40 µs in a burst of 24.

Ten two-core machines at 11,000 edits/s, the hottest document among them, one run each:

| Sending | Keystroke p50 | p99 |
| --- | --- | --- |
| A pace of 1 ms for each link | 13.5 ms | 60 ms |
| A pace of 3 ms for each link | 7.9 ms | 38 ms |
| The whole loop works in [ticks](ticks.md) of 3 ms, with no pace | 10.3 ms | 16 ms |

The last row is from a later commit, which also has a leaner way of writing to clients. The tick alone was measured on 50
machines at 50,000 edits/s: sending at once gave a p50 of 6.3 ms and a p99 of 36, and a tick of 2.3 ms gave 9.2 and 16 to
18. So batching costs the median 3 ms and halves the slowest 1%. A tick also puts a peer's answers and its own pushes in
one frame. `c72d663` removed the pace, which by then only delayed frames.

A peer there sends 1,800 frames a second to other peers, or 1.8 for each edit that it takes. A quiet peer, which sends
at once, needs 4.8.

## Not kept

| Idea | Result |
| --- | --- |
| Clearing `TCP_QUICKACK` after each read and write, so that a frame carries the ACK | Sixteen quiet local peers, one run each: 0.31 bare ACKs for each frame without it, and 0.27 with. That is 3% of the packets, for a system call each. It was not committed. |
| Only one of the two nearest homes answers at once | Not built. On a busy link the second answer shares a frame anyway. On a quiet one it would have to wait long to meet another, and a dead replica would then cost that wait. |
| Shorter parents in a change | Not built. They are part of what is hashed and stored, and a packet of 4 KB cost the machine only 7 µs more than one of 200 bytes. |
