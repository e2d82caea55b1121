# Lanes

## The problem

A peer has one event loop. A firm that bought a six-core server used one core, unless it ran six peers there, each with its own
folder, ports, certificate entry and backup. A backup of one such peer on each machine restored 24 of 30 documents.

## Options

| Option | Verdict |
| --- | --- |
| Split `Node` into a hub for the roster and shards for the documents | Not built. Every claim (`safe`, `in_touch`, a 404) reads the roster, the links and the copies together, so each would have become a protocol between threads. |
| A lock for each document, on a runtime with many threads | Not built. The simulator could no longer run the real code, and one log would serve all cores. |
| **Several whole peers in one process** | Built. Several peers on a machine already kept the promises, and the simulator has always had them. Three on each of three machines had carried three times the load at the same cost for each edit. |

So the protocol knows almost nothing of lanes. [Placement](placement.md#several-peers-on-a-machine) came first. The rest makes several
members look like one peer.

## A lane's number is in its address

Lane 3 of `london-1:7300` is the member at `london-1:7300/3`. Dials, former addresses, twins and the place that an empty folder takes
are all keyed by address, so they needed no change, and neither did the wire or the stored roster. A field in the roster would have
needed both, and a second key beside each address.

The dialler names the lane in TLS's protocol name. An earlier release could not do that, so lanes after the first open only at format
level 2. Lanes dial each other at the bound address, since the advertised one may not lead back from behind a router.

## A connection moves, and a request does not

The plan was that a live socket moves once, and that a plain call crosses to its lane in memory and back. But a busy lane looks at its
work every 2.3 ms, so each crossing waits for a tick, and a revert is a plain call.

Instead the connection's whole task is handed to the other lane's runtime, in the middle of being polled, and its socket registers
there at the next read. TLS state, unread bytes and a WebSocket's upgrade are all inside that task, so none of them needed code.
A call for the same document as the last one crosses nothing, and one for another crosses once. Only the calls that the MCP server
makes for its tools still cross and come back.

Calls that name no document go to the first lane, so paging, sweeps and revocations meet one peer as before. A create with a key goes to
the lane where that key puts the document. Made on any other lane, it would be a guest's copy that a cut-off machine could not open.

## The other lanes follow the first

An operator's order names a process, and so all its lanes. After that a lane's state is derived: it stays while the first lane does and
its number is below `cores`. That one rule covers a drain, calling it off, fewer cores, and more cores again. The first lane leaves last.

The process runs every lane that has a folder or that the roster lists for it, also beyond `cores`. Otherwise a new disk with a lower
setting would have left members that are down for good.

A lane that has left keeps running for as long as backups need the copies that it handed on. The first start after that removes its folder.

## A new lane waits until it can save

A new member saves nothing until two other machines have stored its entry. At first a lane took its share the moment that it was listed.
We found the flaw by running every bug script with three lanes on each server. Where one of three machines was cut off while the others'
lanes opened, their documents moved to lanes that could not save, and stayed unsaved until the heal. A new machine in that state harms nobody,
since clients do not go to it, but a new lane gets its machine's clients.

Now such a lane has a place in the order and no share. Each document stays with the last lane before it in its jump hash's chain, which is
where it was. Health counts a lane once it has a share, and a status is not Safe until all the wanted lanes have one.

The same run showed that a full disk failed one write on each lane before that lane noticed. Now the first failure has the others try
their disks. Declaring them all failed was not tried: a lane's store would go on answering a node that takes it for broken.

In all, 495 of the 504 quick scripts passed with three lanes. Two showed these flaws, four look for a log at the folder's top, and one lacked
a file of ours. Two more have their links pass through a relay in Python, which most likely could not keep up with nine times as many.

## The default

A new folder takes the cores that the process may use, unless the others dial it on loopback. Such peers share one computer: five of them
on 32 cores would otherwise run 80 lanes with 79 links each. An old folder keeps one, since 0.6.0's manual told operators to run a peer
for each core.

## What is shared

| | |
| --- | --- |
| An author's share of time and memory | One account for the process |
| The memory budget, and the room for workers' jobs | Divided evenly. A lane [borrows](bugs/eviction-ends-a-run.md) the budget that the others leave. |
| Workers | Two for each lane on a machine with a core for each |
| Connections | One limit, and one listener on the first lane. Handshakes go to each lane in turn. |
| Revocations | Each lane has its own, by gossip. A revocation's reply already waits for every server in reach. |

## What it costs

One run each, of a debug build on a crowded host: three machines, and 3,000 tiny documents made with keys. Times are one machine's processor time.
The rate under the main job was not measured here.

| Cores | Fullest lane / mean | Links of the process | Idle, % of a core | Memory, MB | A keyed create, ms | A list, ms | Calls passed on, copies handed on |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 2 | 0.7 | 75 | 1.0 | 2.9 | 0, 0 |
| 6 | 1.04 | 102 | 2.6 | 89 | 2.1 | 8.4 | 0, 0 |
| 16 | 1.14 | 752 | 8.8 | 116 | 3.9 | 23 | 0, 0 |

- A small cluster links every lane to every other, since that is how a reader learns of silent machines. Three machines of six lanes have 17 links for each lane.
- Every lane answers a list, a status and a 404. Since that table, a lane that has the question from a fellow no longer passes it on, so it crosses once to each machine.
  A keyed create asks only the lanes that its document can have had, and those with strays. A story holds the frames between machines with eight lanes to 1.5 times those with two.
- Moves between lanes have only the limits of any repair. No pace of their own was built.
- A document that changes lanes is handed on like one that changes machines. It is on the disk twice for a week.
