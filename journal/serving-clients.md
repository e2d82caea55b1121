# Serving a hot document's clients

## The problem

The hottest document has 100 authors and 2,000 edits a second, and its three replicas tell 33 clients each. On the test machines a
packet, sent or received, a bare acknowledgement too, costs the machine's quota 135 µs when packets are evenly spread, and 20 to
40 µs in a burst. Of the 15.6 packets that an edit caused, 8.6 were frames to clients and their acknowledgements. Machines that
passed their quota were frozen for 20 to 40 ms, and that was the slowest 1%.

Each connection also wrote for itself. A change woke every client's task, which set a timer or two, and each save went through a
boxed future and two channels. At 42,000 keystrokes a second, that and the WebSocket library were about 16% of a peer.

Figures are the keystroke's wait in milliseconds, from single runs on real machines unless it says otherwise.

## One task writes

Now a change appends its line to each client's buffer and books a time with one task, which has the peer's only timer for clients
and writes to the sockets directly (b7ec2d3). A connection's own task is woken only to read, or when its socket is full. The
library still reads every frame. The node's word that a change is saved goes straight to the room, and a frame carries one `saved`.

In a later profile, at twice the rate and with other changes in it, the same code has 11.5% and no function over 1.1%.

## How long to hold news

The old gap was counted from each socket's own last write, so packets were spread evenly, which is the dearest way. Held frames now
leave on a beat that all sockets share.

| Ten two-core machines, 11,000 edits/s | p50 | p90 | p99 |
| --- | --: | --: | --: |
| A gap for each socket, up to 6 ms | 13.5 | 35 | 60 |
| One beat, up to 9 ms (b7ec2d3) | 10.7 | 23 | 41 |
| The same, once the [whole loop worked in ticks](ticks.md) | 11.8 | 17.0 | 32 |
| Ticks, and a hold of 5 ms | 10.9 | 13.6 | 18.3 |
| Ticks, and no hold | 10.3 | 12.4 | 16.1 |

**My wrong guess** was that the number of frames was what mattered. Once ticks had put them in bursts, no hold at all doubled a hot
machine's packets, from 12,000 to 20,000 a second, for the same processor time. The hold had only added its wait. Part of that was
a mistake too: the beat's timer rang at the start of a tick, so the tick's own changes missed it and waited a whole beat (f678701).

A hold still pays in two places. Three peers on one machine at 84,000 keystrokes a second used 75% of their cores with one tick of
hold, and 82% without. And on one-core machines, where the tunnel takes the processor after each write so that there are no
bursts, 3.3 ms more took the hottest document's p99 from 40 to 24. So the hold is a millisecond for each doubling of the frame rate,
which is under one tick for most peers, and 3 ms more in a room of twelve or more.

The machine's cost for packets is invisible to the peer, except that its timer runs late. So lateness stretches the hold, up to
40 ms. That is for a peer that already misses the target. With three peers on one saturated core of a busy machine, in alternate
runs, it was better in each pair, though runs of one build differ by a factor of two:

| Edits a second | Keystroke p99 with the stretch | Without |
| --- | --- | --- |
| 25,000 | 92, 196 | 346, 247 |
| 40,000 | 229, 487 | 606, 614 |

## Relays lost

More machines do not help one document, since only its replicas serve it. So I let a replica with eight clients send the next ones
to other peers (6b82a5f). Any peer can already tunnel a live socket to a replica over one HTTP/2 connection. With a pipe behind
HTTP/2, which otherwise flushes after every large frame, ten clients' frames shared a packet. The editor and the Rust client
followed, and fell back if the relay was dead.

| The hottest document, on 14 one-core machines | p50 | p99 | A replica's packets a second | Its share of a core |
| --- | --: | --: | --: | --: |
| Direct | 8.7 | 36 | 11,000 | 0.60 |
| With relays | 14.6 | 45 | 3,700 | 0.68 |

The packets fell as planned, and the replica worked harder: it framed and encrypted 8.5 MB/s, where the direct clients had no TLS.
One subscription for each document would send each change once to a relay and avoid that. It was not built, because it keeps the
other cost: the hop added 6 ms to the median, which leaves nothing of a 20 ms target. The relays were removed in d597766.

They would be the design for a document with thousands of readers, or a looser target (reasoning, not measured).
