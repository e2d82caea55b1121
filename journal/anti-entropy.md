# Anti-entropy

## The problem

Pushes are sent once, by the origin alone. Everything that they miss must be found and fetched within 5 seconds: after
a partition, a restart, an empty disk, or a link that is broken between just two peers. Yet 20,000 idle documents must
cost no traffic and stay out of memory.

## Finding what differs

Each peer keeps, per neighbour, the XOR of a fingerprint of each shared document's version, in 64 parts. The total rides
on the heartbeat. Versions come from stored summaries, so nothing is loaded.

Digests alone fail under load, which was clear on paper. With anyone typing they never match, so each heartbeat would
lead to a listing of every part that holds an active document: about 300 of 20,000 documents for each. So a peer also
tells a changed document's replicas its version every 400 ms, and narrows a digest only when it has cause for doubt: a
new link, a gap in the frame numbers, a changed roster, a mismatch while both ends are quiet, or 30 s without a check.

Those notices are also the relay. Having each replica push on what it receives would be quicker round a broken link, but
would double the pushes at three replicas and multiply them by six at seven, all the time.

The same comparison is the catch-up after a start. A matching part proves that the neighbour has no more than this peer
for every document in it, so most documents open without a round trip, and also after the peer is cut off. Only positive
evidence counts. A document that a neighbour leaves out, because its copy is damaged or not yet examined, is asked about
directly.

## Fetching

| Version | 300,000 changes in one document and one in each of 1,000 others, over 80 ms (simulated clock) |
| --- | --- |
| One 64 KiB slice per round trip, 48 documents at once | 19.1 s |
| Slices and documents in flight scaled by the link's quickest round trip (`3983072`) | 1.5 s |

The first passed every simulator seed, whose links are short and whose backlogs are small. Working out the ten-minute
partition of the hottest document on paper showed the problem, and a story test confirmed it. A fixed large window was
rejected by reasoning: on a LAN it would put 40,000 changes ahead of the live edits on the same link.

On real processes the limit is then the receiver's event loop, at 70,000 to 115,000 changes a second while it also takes
live load. Its profile is flat: allocation, hashing, decoding and graph look-ups each take under a tenth. So ten minutes
of the hottest document, 1.2 million changes, would miss the 5 seconds. Such a backlog is now
[merged from a snapshot](long-backlogs.md).

One log record for a whole slice, and reading a slice without copying it, were tried against the allocations. In three
alternating runs on a busy machine, 320,000 changes took 1.9 to 2.0 s without them and 2.5 to 3.4 s with. The cause of the
loss was not found, and the change was dropped without being committed.

A peer with nothing of a long history takes a snapshot. It replays and rehashes that off the event loop, so it trusts the
sender no more than it would for single changes. Refilling a real peer with 3 million keystrokes took 1.8 s and 5.7 MB
that way, and 2.0 s and 23.9 MB as changes. The guess had been a hundredfold saving. But that history was typed in 1,800
large changes. With a change of about 50 bytes for each keystroke it would be 150 MB, which was not measured.

## Noticing the heal

A dial into a partition gets no answer, and its SYN is not sent again for a second. The peer waited that second out and
then backed off for up to 0.4 s more, so a heal could go unnoticed for 1.4 s of the 5. It now starts another connect every
200 ms beside the earlier ones, and counts the back-off from the dial's start. These bounds are worked out, not measured.
A newcomer still waits: 5,000 of them at one address would otherwise send 25,000 SYNs a second to a queue that is full.

## What went wrong

- After a repair under load on ten real processes, `retract status` stayed at 370 documents short of copies, although
  the copies had been made. A new home counts another as a copy only after comparing with it, and busy links did not
  compare. Filling a copy is now a cause for doubt.
- For half a second after each import, status called the new document short of copies, for the same reason.
- A guest gets no pushes, but its copy appeared in lists. The peer that had created a document listed it after it had
  been restricted. Lists now leave guests out.
- A home with an empty disk took a laptop's copy of a document that its owner could no longer read, since it had no
  access list to check, and passed the laptop's later edits on to the other homes. Found by reading, then shown by a
  story test. It now asks the other servers first.
