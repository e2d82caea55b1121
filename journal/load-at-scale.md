# Following the slowest 1% on real machines

[Scale](../docs/scale.md) has the method and the present figures. This is how they came about. Each line below is one
run of 18 to 45 s unless it says otherwise. Machines and placement vary: 10,000 edits/s on fifty machines gave a keystroke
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

## What is left

At 50,000 edits/s the machines are at 96 to 100% of their quota. The median peer uses 0.48 of a core, and its profile is
flat. The rest is the kernel, the tunnels and the host, for about 7,800 packets a second sent. The slowest edits are on the
machines that hold the hottest documents, since placement ignores load.

Not tried: choosing homes by load, relaying a hot document's watchers through other peers, and machines with a real network
card, where these packet rates should cost little (reasoning, not measured).

**Impatient clients can still tip the hottest document over.** With `--patience-ms 200` at 50,000 edits/s, where 1% of
answers take 100 ms anyway, one run in two went into a storm of 21,000 reconnections before any fault had begun, and 5% of
its edits failed. Each reconnection fetches the whole text and resends at an old base. The generator never backs off.

## What would break first at 100 times the firm

This is worked out on paper: 430,000 authors, 6 million documents, 5 million edits/s. At the measured 200 edits/s for each
two-core machine that meets the waits, that is 25,000 machines, or 5,000 at the rate that merely holds.

1. **The hottest document, if it grows with the firm.** One event loop serves all of a document's clients on a replica,
   and notices grow with authors times edits. It is near its limit at 100 authors and 2,000 edits/s. It does not help to
   add machines. If no document is hotter than today's, this does not arise.
2. **Calls that ask every peer:** listing, search by title, status and sweeps. Each costs the whole cluster one request
   per peer. If every author opens the home page once in ten minutes, that is 700 such calls a second, so every peer
   answers 700 a second however many peers there are. They would need an index that is itself placed like a document.
3. **The roster.** Every peer stores every member and builds the ring from them. At 25,000 machines and one failure per
   machine a year that is 70 changes a day, which is fine. A cold start is not: 25,000 members sent to 25,000 peers at
   about 150 bytes each is 94 GB.
4. **Revoked tokens** also reach every peer and are never dropped.

Documents per peer, neighbours per peer and repair work per failed machine stay as they are.
