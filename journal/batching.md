# Sending at once, or batching per neighbour

## The problem

The first run on real machines (ten with two cores, 10,000 edits/s) had a keystroke p99 of 57 ms against a target of 20.
The peers used under half a core. Each machine sent 9,000 to 20,000 packets a second, and the virtual network's cost for
those used up its CPU quota.

Up to then a peer put all that one turn of its loop produced into one frame per neighbour. At 1,000 edits/s a machine,
a turn rarely holds two messages for one neighbour, so that was nearly sending at once.

## What was built

Each message says how soon it has to leave, and a frame leaves with its most urgent message.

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

The pace was 3 ms from then on, through the runs at scale. It is now 1 ms, because 3 ms
[missed the rate of three peers on one machine](peer-loop.md#packets-to-clients).
