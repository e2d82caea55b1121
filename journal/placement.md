# Placement

## The problem

Any peer must find any of 60,000 documents with no directory, among up to 5,000 peers. Each pair of peers that share a
document keeps a TLS link and exchanges heartbeats, so the number of neighbours sets the idle cost. The load on the
fullest machine sets the cluster's limit. And a document must stay findable while it moves.

## Options

`crates/retract-sync/examples/placement.rs` implements each and places 60,000 documents, one in ten with five homes and
one in fifty with seven. "Copysets" picks the first home by rendezvous hashing and takes its fixed successors as the rest.
A join adds one machine. Only the ring with four points was run as a cluster.

| Machines x peers | Placement | Neighbours, mean (most) | Fullest machine / mean | Moved by a join, in machine loads | Documents whose homes are all new after it | Look-up |
| --- | --- | --- | --- | --- | --- | --- |
| 50 x 2 | Rendezvous | 98 (98) | 1.04 | 1.0 | 0 | 1.3 µs |
| | Copysets | 12 (13) | 1.17 | 1.6 | 1,125 | 0.7 µs |
| | Ring, 1 point | 12 (14) | 2.07 | 0.6 | 0 | 0.1 µs |
| | **Ring, 4 points** | 38 (45) | 1.26 | 0.8 | 0 | 0.1 µs |
| | Ring, 16 points | 80 (89) | 1.20 | 1.1 | 0 | 0.1 µs |
| 200 x 5 | Rendezvous | 385 (465) | 1.08 | 1.0 | 0 | 24 µs |
| | Copysets | 11 (14) | 1.13 | 1.8 | 319 | 3.7 µs |
| | Ring, 1 point | 11 (14) | 1.78 | 1.2 | 0 | 0.1 µs |
| | **Ring, 4 points** | 34 (44) | 1.48 | 1.1 | 0 | 0.1 µs |
| | Ring, 16 points | 95 (121) | 1.16 | 1.0 | 0 | 0.1 µs |
| 1,000 x 5 | Rendezvous | 97 (160) | 1.23 | 1.0 | 0 | 117 µs |
| | Copysets | 9 (13) | 1.27 | 1.6 | 56 | 21 µs |
| | Ring, 1 point | 8 (13) | 1.94 | 0.9 | 0 | 0.1 µs |
| | **Ring, 4 points** | 23 (37) | 1.49 | 1.2 | 0 | 0.2 µs |
| | Ring, 16 points | 51 (82) | 1.27 | 0.8 | 0 | 0.3 µs |

Rendezvous hashing is worst at 1,000 peers and not at 5,000, because beyond that a peer has too few documents to meet
everyone.

Copysets win on neighbours and on balance. They lose on the sixth column: every ordinary join sends some documents to
three empty homes, so the hardest case of finding a document would be the usual one, and those documents would stall
until they were fetched. On a ring, a join of one machine replaces at most one home.

Four points were a guess made before the table, of 16 neighbours and a fullest machine of 1.8. Both were wrong: the few
documents with five and seven homes more than double the neighbours, and the balance is better. The guess was kept. The
hottest document alone carries twice a mean machine's edits, which outweighs the difference between 1.26 and 1.04.

## Offices

Commit `6cbcf51` puts the second home in the first one's office, with IDs chosen so that this is the creator's.
`24f8653` removes it. Nine peers in three offices 80 ms apart, 60 documents with three homes made in office A, on a
simulated clock with 1 ms links inside an office:

| | Save in A | Save in B or C | Documents held in B, C |
| --- | --- | --- | --- |
| **Spread over offices** | 83 ms | 83 ms | 60, 60 |
| Near the writer | 5 ms | 83 to 85 ms | 25, 35 |

Near the writer is faster for one office and barely slower for the others. Spreading was kept for three reasons. An
office that is cut off has every document, where it would lack half of the others'. A saved edit is in two offices, so
it survives the loss of one. And a document created with a key has its ID from that key, so that a retry anywhere finds
it; such an ID cannot be steered to an office without a directory. Five replicas give two of three offices the fast
save.

## Finding a document while the cluster grows

If the cluster grows fast, all of a document's homes can be empty while its old homes have yet to hand it over. Asking
the next few servers on the ring is not enough: after growth from 3 to 1,000, the old ones are anywhere.

A gossiped flag for "I hold documents that are not mine" was rejected on paper, since a new home can hear of the new
roster before it hears of the flag. The roster records when each member joined instead. A server was once among a
document's three homes only if it is among the three oldest passed so far on the walk from the document's point. There
are about 3 ln(n/3) of those, or 22 at 5,000 peers. They are asked only by a peer that has no current copy.

This is not exact. It assumes that peers learned of joins roughly in the order of their clocks, and ignores offices. A
miss would be a wrong 404 for the second or so until the old home's offer arrives. The story test grows 3 peers to 43.

## What the simulator found

- Two peers with empty disks that reached only each other took themselves for the cluster, and denied a saved document
  (seeds 214 and 242). So did a peer while the last holder was marked down. Denial now needs every address that the peer
  was told to join to be in its roster, and no possible holder to be down.
- A peer marks another down only if it reaches a majority of its neighbours. That counted peers, so a dead machine with
  most of the peers was never given up on. It now counts machines.
- A guest that became a home again trusted what it had heard as a guest, and served a text that was seconds old
  (seed 16471).

## At the end of a long partition

The grace period's clock went on running for a peer that was cut off. Once its first links were back it had a majority
again, and marked the neighbours that it had yet to redial as down. They corrected that within a second, so no check
failed, but documents moved just when the 5-second promise was running. A peer now gives no verdict for 10 s after being
outnumbered. And it no longer starts to fetch a document that it has stopped being a home for. With one of three offices
cut off from 300 documents, the two changes cut the copies handed off after the heal from 677 to 303, where 300 are needed.
