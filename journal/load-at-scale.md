# Following the slowest 1% on real machines

[Scale](figures/scale.md) has the method and the final figures. This is how they came about. Each line below is one
run of 10 to 45 s unless it says otherwise. Machines and placement vary: 10,000 edits/s on fifty machines gave a keystroke
p99 of 14.0, 26.5, 14.7 and 20.2 ms on four commits, so differences under a factor of two mean little.

## How the generator knows the answer

A generator that merged edits would need a CRDT, and would share its cost and perhaps its mistakes. Instead each author
owns one clause and each document belongs to one generator. The expected text is then each author's own string, and all of
a document's waits are read off one clock. The price is that authors never write in the same place. The
[recorded workload](checker.md) does that.

A change on another replica carries no name, only its run. A run's changes arrive in order, so the generator counts them.

## First guess: the disk. It was packets.

Ten two-core machines at 10,000 edits/s gave a keystroke p99 of 57 ms, while the peers used under half a core a machine.
A second hump at 16 to 32 ms in the commit times made the disk the suspect.

| Trial at `22d9831` | Keystroke p50 | p99 |
| --- | --- | --- |
| Two peers to a machine | 15.5 | 57 |
| One peer, so fewer fsyncs and larger batches | 13.6 | 51 |
| Two peers with their folders in memory, so no fsync at all | 11.5 | 57 |

The hump fits the whole machine being stopped instead. These machines are virtual, their traffic passes through tunnels,
and the host's work for that counts against their CPU quota. Machines that sent 10,000 packets a second or fewer mostly
lost no time to the host, and those at 16,000 to 24,000 lost up to 14%. That led to [pacing](batching.md).

## The hottest document collapsed

At 50,000 edits/s the replicas of the hottest document stopped answering for 20 s and more, and took their other
documents with them. The profile showed 60% of the peer stepping the text back to an edit's base and forward again. That
costs in proportion to the changes since the base, so any delay makes bases older, each edit dearer, and the delay longer.

| Fifty machines, 50,000 edits/s | Edits that failed | Keystroke p50 | p99 | Most sent by one machine |
| --- | --- | --- | --- | --- |
| `37c9ae4`, everyone pipelines | 5.5% | 25 | never | 11 MB/s |
| `1544dd2`, pacing | 4.6% | 18 | never | 11 MB/s |
| `bc57167`, [a trailing copy for old bases](old-bases.md); people wait for answers | 1.2% | 35 | 1,597 | 25 MB/s |
| `84810a1`, old bases found without a walk; agents wait for answers | 0 | 33 | 169 | 44 MB/s |
| `7283cb0`, a version only at the end of a row of changes | 0 | 25 | 119 | 16 MB/s |

Two of these steps changed the generator together with the product, so the gains cannot be credited to the product alone.
The first generator sent every keystroke at once on top of the last, so a client that always had an edit unanswered never
got a newer base. The editor does not do that: it keeps one request in flight and merges what is typed meanwhile. So people
were changed to match it (`fe26a15`), and then agents to match the HTTP clients. `retract-client`'s live session does
pipeline, so that case stays as `--pipeline`.

Pacing first made things worse at 25,000 edits/s: the keystroke p99 went from 52 ms to over 4 s in both paced runs that
had the hottest document. Our reading is that answers then took longer than an agent's gap between tokens, so its pipeline
never emptied.

That left a keystroke p99 of 136 ms at 50,000 edits/s, with the machines at 96 to 100% of their quota and the median peer at
half a core.

## What a packet costs

We had blamed the hottest documents, and planned to choose homes by load. Counting came first. Ten machines carried a fifth of
the firm with the hottest document at full heat, 11,000 edits/s, at `8e3022c`. The keystroke p99 was 60 ms.

| Packets for each edit | |
| --- | --- |
| From its client | 1.0 |
| To clients | 5.2 |
| Clients' bare TCP acknowledgements | 3.4 |
| Frames between peers, out and in | 5.0 |
| Their bare acknowledgements, out and in | 1.0 |

The three machines with the hottest document lost a fifth of a core to the host, and gave the last word on 99% of the slow edits.
Their peers used 0.6 of a core. So a small C program measured the machines alone, for a minute each, with the CPU read outside
the virtual machine:

| Work | Cost to the machine's quota |
| --- | --- |
| A packet of 200 bytes, in or out, when 6,000 a second are evenly spread over six machines | 135 µs |
| In bursts of 6, one to each | 95 µs |
| In bursts of 24, four to each | 40 µs |
| In bursts of 24 to one machine | 20 µs |
| The same with 4,000 bytes each | 24 µs |
| A timer's wake-up | 32 µs |
| An fsync of 300 bytes | 160 µs |

So the cost is in waking up, more than in packets or bytes. Each link and each client had a pace of its own, which saved packets
and made no bursts. A peer also synced its disk 1,300 times a second. Throwaway builds on those ten machines:

| Sending | Keystroke p50 | p90 | p99 |
| --- | --- | --- | --- |
| A pace of 1 ms for each link | 13.5 | 35 | 60 |
| A pace of 3 ms for each link | 7.9 | 17 | 38 |
| The loop sleeps out each 2 ms | 11.0 | 22 | 39 |
| The loop sleeps out each 3 ms | 12.2 | 18 | 27 |
| All writes wait for one grid of 3 ms | 10.4 | 15 | 36 |
| A grid of 5 ms | 13.9 | 19 | 27 |
| [Ticks](ticks.md) of 3 ms that also commit, with clients' news held up to 9 ms | 11.8 | 17 | 32 |
| The same, held up to 5 ms | 10.9 | 14 | 18 |
| The same, not held | 10.3 | 12 | 16 |

The last row was a surprise. Without the hold, a hot machine sent 20,000 packets a second instead of 12,000, for the same CPU.

On fifty machines at 50,000 edits/s, with the [new placement](placement.md), for 15 s each:

| | Keystroke p50 | p99 | Frames a second to other peers | Links | Median machine, in cores |
| --- | --- | --- | --- | --- | --- |
| Sending at once | 6.3 | 36 | 3,500 | 15 | 1.24 |
| Ticks of 1.7 ms | 9.4 | 24 | 2,000 | 15 | 0.89 |
| **Ticks of 2.3 ms**, three runs | 9.2 to 9.9 | 16, 18, 24 | 1,800 | 15 | 0.80 |
| Ticks of 2.7 ms | 10.1 | 18 | 1,700 | 15 | 0.77 |
| Ticks of 3 ms, two runs | 11.0, 11.4 | 27, 26 | | 15 | 0.74 |
| 2.3 ms with copysets | 9.7 | 20 | | 15 | 0.78 |
| 2.3 ms with rendezvous hashing | 11.5 | 32 | 3,700 | 49 | 1.01 |

Choosing homes by load was never needed.

## Is it the generator?

A generator's own lateness is reported as "edit sent". It is 0.7 ms at the median, from its timer, and counts against the cluster.
Its p99 was 2.5 to 3.4 ms in some runs with eight threads, whose machines often waited for the host. With two threads it was 1.7,
and the keystroke p99 on the same cluster fell from 24 ms to 16. That is one pair of runs, but all later ones use two.

Generators are not near their quota. They do share crowded hosts, and then their lateness is part of the tail.

## The hosts

The fifty-machine figures got worse during the day, on three sets of machines:

| Set | Commit | Seconds | Keystroke p99 | Median server's wait for its host |
| --- | --- | --- | --- | --- |
| First | `402a7af`, `feb431e` | 12 to 42 | 16 to 24 | 0.5 to 1.9% of a core |
| Second | `64e4d47` | 140 | 36 | 3.9% |
| Second, five minutes later | `64e4d47` | 15 | 52 | 5.8% |
| Third | `64e4d47` | 15 | 53 | 5.0% |

A keystroke waits for every replica, so three starved machines in fifty decide the p99. On the second set some waited 0.8 of a
core even at 10,000 edits/s, and on the third the tunnels, which are not our code, took a third longer for the same packets.
Within the long run the link is weak, though: a second's p99 and its mean wait for the host have a correlation of 0.3.
The second set was given up for that reason, and the third was no better. We did not run the first set's commit beside the last on
the same machines, which is the test that would settle it.

## Code or hosts

The keystroke p99 was 16 to 24 ms on the first fifty machines, and 36 to 53 on later ones with later code. To tell the two causes
apart, `feb431e` (23 ms on the first set) and `96976ae` ran in turn on a fourth set, with one generator build. Each run had a
fresh cluster, and 20 s at 50,000 edits/s.

| Round | Keystroke p50, old / new | Keystroke p99 | Revert p99 | Connections given up |
| --- | --- | --- | --- | --- |
| 1 | 13.4 / 14.5 | 45 / 56 | 46 / 58 | 0 / 0 |
| 2 | 13.5 / 13.0 | 84 / 78 | 98 / 98 | 27 / 1 |
| 3 | 13.0 / 13.4 | 76 / 92 | 91 / 87 | 0 / 19 |

The old code is two to four times as slow here as it was there, so most of the rise is the hosts'. The worst server waited for
its host 64 to 88% of a core's time. The new code's p99 was higher in two rounds of three, so a difference of a fifth is not ruled out.
Waits near a connection that was given up are counted apart, and had p99s of 178 to 434 ms. The text was right in all six.

## The hottest document on one core

Fourteen one-core machines with five peers each carried the hottest document and a hundredth of the rest. Its three machines pass
their quota once they are about 60% busy inside, and are then stopped for 20 to 40 ms.

| The hottest document's keystrokes | p50 | p90 | p99 |
| --- | --- | --- | --- |
| Ticks of 2.3 ms, four runs | 8.7 to 11.5 | 14 to 22 | 36 to 52 |
| News held 3 ms longer, two runs | 9.5, 12.5 | 13, 19 | 24, 39 |
| Ticks of 4.2 ms | 11.3 | 16 | 33 |
| [Relays](serving-clients.md#relays-lost) | 14.6 | 26 | 45 |
| Peers at the tunnels' priority, so that a burst is not cut up | 10.2 | 23 | 44 |

The longer hold was kept for crowded documents. On 200 machines we also tried ticking whenever a peer writes 1,200 frames a second, with
a crowd's extra hold of 6 ms. The hottest document's p99 was 50 ms, against 66 to 105 without, which is near the noise and far from 20. It was not kept.
With a third of the packets those machines were as busy as before. What stays is 10 MB/s of notices and 500 fsyncs a second, so shorter
notices are what we would try next.

## A heal that fed on itself

Three offices, 50,000 edits/s, one office cut off for 12 s. With 16,000 documents the hottest gets 2,800 edits/s, above the target.

| Peers | Machines | Hottest document | Last edit shown after the heal | Reconnections |
| --- | --- | --- | --- | --- |
| `feb431e`, two runs | 50 | 2,800/s | 27 s, 9 s | 605, 361 |
| The replaced document kept for old bases (`3263936`) | 50 | 2,800/s | 22 s | 983 |
| [A shorter walk](old-bases.md#the-walk-during-a-heal) (`e8f4a4c`, `af7261c`) | 10 | 2,800/s | 16 s | 416 |
| The same | 10 | 2,000/s | 2.4 s | 12 |
| And [clients that hold unsaved edits wait longer](reconnect-storms.md) | 10 | 2,800/s | 4.2 s | 170 |
| `64e4d47` | 50 | 2,000/s | 4.3 s | 119 |

The ten machines had a fifth of the firm. The profile was 95% one walk through the history, so three fixes went there. The walk was the cost,
but clients were the cause: each that moved sent 300 unsaved edits again, at bases that the next replica found old. Tests on one machine never
showed it. In the first run one peer still lagged on 91 documents when the text was checked.

## Keeping the generator honest

It follows the real clients wherever they changed: when to leave a peer, how long to back off, and resuming from a version. Two changes
make its job easier, so figures from before and after are not alike. A reviewer no longer picks a replica whose connections have been given up.
And a call leaves a silent peer after 200 ms, where a revert that met one had taken 1.5 s.

Clients that leave after 200 ms and never back off once brought the hottest document down, with 21,000 reconnections. At `feb431e` they made one,
and agents that pipeline had a keystroke p99 of 23 ms beside them, as without.

## Two hundred machines, then a thousand

| 50,000 edits/s, five peers to a core | Keystroke p50 | p99 | Median machine, busy |
| --- | --- | --- | --- |
| 198 machines at `d9afdba` | 64 | 2,703 | |
| 200 at `a262fd9` | 7.1 | 120 | 57% |
| 200 at `d283dcf` | 9.7 | 110 | 59% |
| 1,000 at `d283dcf` | 7.5 | 53 | 26% |

Both runs on 200 formed in 6 s, with no failed request and the right text, so the thousand were started. They needed no fix.
On 200 the median machine is already near its quota: each of its peers is too quiet to tick, so every packet travels alone.
On 1,000 only the hot machines are, and the three hottest documents had most of the slow edits. More machines would not help those.

We had expected the joins to be the risk, and the roster's memory. Forming took 7 s, and a roster of 5,000 costs a peer about 4 MB.
Above 256 machines this network delays the first packet to a machine that has not been called for half a minute. So each generator
called every machine's health address every 20 s.

## What would break first at 100 times the firm

This is worked out on paper: 430,000 authors, 6 million documents, 5 million edits/s. At about 1,000 edits/s for each
two-core machine, that is 5,000 machines.

1. **The hottest document, if it grows with the firm.** One event loop serves all of a document's clients on a replica,
   and notices grow with authors times edits. It is past one core's limit at 100 authors and 2,000 edits/s, and near that of two. It does not help to
   add machines. If no document is hotter than today's, this does not arise.
2. **Calls that ask every peer:** listing, search by title, status and sweeps. Each costs the whole cluster one request
   per peer. If every author opens the home page once in ten minutes, that is 700 such calls a second, so every peer
   answers 700 a second however many peers there are. They would need an index that is itself placed like a document.
3. **The roster.** Every peer stores every member and builds the ring from them. At 5,000 machines and one failure per
   machine a year that is 14 changes a day, which is fine. With five peers to a machine a cold start is not: 25,000 members
   sent to 25,000 peers at about 150 bytes each is 94 GB.
4. **Revoked tokens** also reach every peer and are never dropped.

Documents per peer, neighbours per peer and repair work per failed machine stay as they are.
