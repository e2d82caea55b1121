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
