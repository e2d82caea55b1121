# Placement

## The problem

Any peer must find any of 60,000 documents with no directory, among up to 5,000 peers. Each pair of peers that share a
document keeps a TLS link and exchanges heartbeats, so the number of neighbours sets the idle cost. The load on the
fullest machine sets the cluster's limit. And a document must stay findable while it moves.

Neighbours turned out to matter under load too. With the first placement, a ring of four hashed points for each server,
a peer on 50 real machines had 37 of them. Most links carried a message every few tens of milliseconds, so nothing
batched, and the machines ran out of CPU on [packets](load-at-scale.md).

## Options

`crates/retract-sync/examples/placement.rs` implements each and places 60,000 documents, 15% with five homes and 5% with
seven. "Copysets" picks the first home by rendezvous hashing and takes its fixed successors as the rest. A join adds one
machine. The table is one draw of peers' names.

| Machines x peers | Placement | Neighbours, mean (most) | Fullest machine / mean | Moved by a join, in machine loads | Documents with several new homes after it | Look-up |
| --- | --- | --- | --- | --- | --- | --- |
| 50 x 1 | Rendezvous | 49 (49) | 1.02 | 1.0 | 0 | 0.9 µs |
| | Copysets | 12 (12) | 1.03 | 1.6 | 1,146 | 0.6 µs |
| | Ring, 1 point | 12 (12) | 1.63 | 1.1 | 0 | 0.1 µs |
| | Ring, 4 points | 31 (38) | 1.56 | 0.9 | 0 | 0.2 µs |
| | Ring, 16 points | 48 (49) | 1.43 | 1.0 | 0 | 0.1 µs |
| | **Smoothed ring** | 12 (12) | 1.05 | 4.6 | 0 | 0.1 µs |
| 200 x 5 | Rendezvous | 447 (523) | 1.07 | 1.0 | 0 | 16 µs |
| | Copysets | 12 (14) | 1.12 | 1.8 | 319 | 6 µs |
| | Ring, 1 point | 11 (14) | 1.78 | 1.2 | 0 | 0.2 µs |
| | Ring, 4 points | 39 (47) | 1.45 | 1.1 | 0 | 0.2 µs |
| | Ring, 16 points | 113 (142) | 1.17 | 1.1 | 0 | 0.2 µs |
| | **Smoothed ring** | 12 (14) | 1.28 | 4.4 | 16 | 0.2 µs |
| 1,000 x 5 | Rendezvous | 117 (198) | 1.21 | 1.0 | 0 | 64 µs |
| | Copysets | 10 (13) | 1.30 | 1.6 | 56 | 26 µs |
| | Ring, 1 point | 10 (13) | 1.89 | 0.9 | 0 | 0.2 µs |
| | Ring, 4 points | 28 (43) | 1.54 | 1.1 | 0 | 0.2 µs |
| | Ring, 16 points | 63 (97) | 1.26 | 0.9 | 0 | 0.2 µs |
| | **Smoothed ring** | 10 (13) | 1.34 | 5.2 | 0 | 0.2 µs |

Of the 12 neighbours, four share the three-replica documents and carry most of the traffic. Rendezvous hashing is worst
at 1,000 peers and not at 5,000, because beyond that a peer has too few documents to meet everyone.

Three of them were then built into the peer and run on 50 two-core machines at 50,000 edits/s, with a tick of 2.3 ms.
Rendezvous hashing is `b384828` and copysets are `0491568`; `8612c42` removes them. The runs applied the same code to a
later commit, and the losers ran once each.

| Placement | Links | Frames to peers a second | Cores used by the median machine | Keystroke p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Rendezvous | 49 | 3,700 | 1.01 | 11.5 ms | 32 ms |
| Copysets | 15 | not recorded | 0.78 | 9.7 ms | 20 ms |
| **Smoothed ring** | 15 | 1,800 | 0.80 | 9.2 ms | 16 to 18 ms in three runs |

Rendezvous hashing loses. Copysets and the ring are within the noise of each other, as their links are the same. Copysets
lose on the sixth column: every ordinary join sends some documents to three empty homes, where they stall until they are
fetched and their clients have moved.

## The smoothed ring

One hashed point for each server gives few neighbours, but gaps of very different lengths. We wanted even gaps.

- Spacing the servers exactly by their rank in the hash's order is even, but one join moves a home of a third of all
  documents.
- A golden-ratio sequence over the order of joining is even and moves little. But that order is not agreed on. A join
  learned late, from across a partition, would give every later server another's seat.
- A seat chosen by the newcomer and stored in the roster fails when thousands join at once and all see the same roster.

These were reasoned, not built. What was built keeps the hash's order and moves each point to the mean of the 65 around
it. Each gap is then the mean of 65 gaps. The ring is still a function of the set of members alone, so the roster's format
did not change, and concurrent joins need no agreement. A join nudges the 65 points around it, each by less than a gap,
so no document loses more than one home to it. A machine with five peers is five joins, which accounts for the 16 in the
table. Under a dozen servers the mean wraps round the ring, and one document in a few hundred at most changes two homes.

| Points in the mean | Fullest of 50 machines | Of 200 with five peers | Moved by a join at 50, in machine loads |
| --- | --- | --- | --- |
| 17 | 1.24 | 1.81 | 1.8 |
| 33 | 1.15 | 1.52 | 2.8 |
| **65** | 1.05 | 1.28 | 4.6 |

The price is that a join moves four or five machines' worth of copies instead of one. That is spread over 65 peers, and
does not grow with the cluster. A server that is down keeps its point, so only its own documents move. They move to the
three to seven servers after it, where four points spread them over a dozen or more.

Each office is smoothed by itself, since a document takes the nearest server of each. One point for each server would make
the gossip graph a circle, so two more hashed orders give it short cuts: six links in all, down from eight.

**A wrong guess.** At first a draining server kept its point until it had left. Its leaving then nudged the ring a second
time, and peers that had just handed a document on became its homes again. Four of 6,000 simulator seeds missed the five
seconds that way (1704, 1997, 4762, 5927). It now leaves the mean when it starts to drain.

## Offices

Commit `6cbcf51` puts the second home in the first one's office, with IDs chosen so that this is the creator's.
`24f8653` removes it. Nine peers in three offices 80 ms apart, 60 documents with three homes made in office A, on a
simulated clock with 1 ms links inside an office:

| | Save in A | Save in B or C | Documents held in B, C |
| --- | --- | --- | --- |
| **Spread over offices** | 83 ms | 83 ms | 60, 60 |
| Near the writer | 5 ms | 83 to 85 ms | 25, 35 |

It was run again on 50 real machines in three offices, at 50,000 edits/s on 16,000 documents, with authors on every replica:

| | Revert p99 | Keystroke p50, p99 | Edits saved within the office | Their save p50, p99 |
| --- | --- | --- | --- | --- |
| **Spread over offices** | 108 ms | 89, 104 ms | 18% | 10, 30 ms |
| Two homes in one office | 100 ms | 49, 99 ms | 70% | 10, 26 ms |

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

This is not exact. It assumes that peers learned of joins roughly in the order of their clocks, ignores offices, and
takes points to stand still. And it knows nothing of where an earlier release put a document. So it is only the first
guess. Before a peer denies a document, it floods the question to the whole cluster, as a list does, and fetches from
whoever has a copy. That replaced a rule that dialled every server, which only clusters of up to 64 could afford.

In an upgrade of 72 real processes from the four-point ring, all 6,000 documents were read in the first 7 s after the
start, while they moved, and each had the right text. A 404 took 10 ms there.

The cost is two floods for each unknown ID. Keeping the old ring as a second guess would have been cheaper, but would have
covered that one case and stayed in the code for good.

## A 404 that cannot be removed

Machines that have lost their disks, reach only each other, and were told of nobody else, deny the old documents. We
looked for a sound rule and found none. Such a group has the same key file, the same command lines, the same empty
folders and the same messages as a new cluster on its first day, and a new cluster must answer 404. Only something from
outside can tell them apart.

| Idea | Why not |
| --- | --- |
| A flag or command that founds the cluster | It makes the first start a step longer, and a flag left in a service file founds again. |
| The key may found a cluster only on its first use | The key is copied before that use, and the record of it would be on the lost disk. |
| The key may found a cluster only while it is young | It trusts clocks, leaves a window, and breaks restoring under an old key. |
| No 404 before the first document is created | The first creation in the cut-off group would found it, within seconds at a busy firm. |

One part could be told apart, and is fixed. A wiped founder denied documents once a newcomer had joined it, although the
newcomer had been told to join other machines that neither had heard of. Each answer to a search now says whether its
sender has such a doubt, and one doubt stops the denial, unless some server has met all of its own list and kept its
documents through a restart. That exception keeps one stale address from turning every 404 into a 503. At first a restart
alone was enough for it, and in seed 69051 a cut-off pair restarted and then denied a document. The stored roster now
records whether the list was ever met. So with three machines in every `--join` list, the wrong answer takes the loss of
all three disks.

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

## Several peers on a machine

Each server used to have a point of its own. But a document skips every server of a machine that it has already, so a server that stood
behind one of its own machine got little, and the first of such a row got the rest. With eight peers on each of three machines, the
fullest held 2.3 to 3.7 times the mean. That ruled out [a peer for each core](lanes.md).

From format level 2 a machine has one point, that of its first server, and a jump hash picks one of its servers. With one server on each
machine the ring and its epoch are the same as before, so nothing moves when the level rises.

| Choice | Taken | Not taken |
| --- | --- | --- |
| The order of a machine's servers | By lane number, then by ID | By age, as in a first trial. A peer with a new disk can get a new date of joining, which would have moved its machine's point just after a loss. And two entries with one epoch can differ in that date. |
| The hash | Jump. Machines with as many lanes agree, so a lane shares documents with one lane of each neighbour. | Rendezvous by ID, under which every lane meets every lane, and nothing batches. |
| A server that is down | Its fellows share its documents. | Skipping its machine, as the trial did. Three machines then leave those documents two homes. |
| A machine's weight | The same for all | By lanes. Then a change of `cores` would move documents between machines. A machine that ran more peers than others in order to hold more no longer does. |

Only the first choice in each row was built.

A cluster is *small* by its machines, so twelve machines link all their servers whatever their lanes. Otherwise three machines of five
lanes would have stopped naming silent servers to readers. News and surveys do not take all those links: a server passes them to its
fellow lanes and to its counterpart on each other machine. On ten machines of eight lanes that is 16 links of 79.
