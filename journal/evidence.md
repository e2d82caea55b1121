# Claiming only on evidence

> **Partly replaced.** The principle stands. Whom a reader must hear now follows from [the document's list of holders](holders.md).

## The problem

With a fixed set of machines nothing saved was lost. But when machines joined, returned or were replaced, peers said `safe`,
`in_touch` and `complete` without knowing. Replacing disks in turn on the word of `status` lost all 2,000 documents, and a sweep
after a power cut missed 1,900 of 2,000.

Most cases had one cause. A peer worked out whom to ask from today's roster, and took silence from the rest for agreement. What it
knew was spread over six flags on each copy. `checked` meant "equal at some time since the start", and was read as "is a copy",
"is a witness" and "is current". It outlived the link that it came from.

## Options

The first three were reasoned through and not built.

| Option | For | Against |
| --- | --- | --- |
| Each copy stores the holders that it has not compared with, and hands the list on with its data | Exact while a copy exists | A write for each document at each change. A former home that has dropped its copy has dropped its list too, so a peer that was away cannot follow two moves in a row, and needs a rule from the roster anyway. |
| After each start or change, a peer asks the whole cluster who has copies for it | No guessing | Each peer answers every other's question, which grows with the cluster. A hung machine anywhere holds up every start. |
| Each server publishes in the roster that it has nothing left to hand on | One place to look | Every change of the ring changes every entry. |
| **Store the last ring on which all former homes gave their word, and derive the doubt from it** | One small write a change. A restart reads one blob. | Doubts more servers than it must. Above 64 servers, the rule for joins is a good guess and no proof. |

## The argument

1. A change is saved only when a peer that takes itself for a home has it on disk.
2. That peer keeps it until every home of its own ring has confirmed it, under that same ring.
3. So a saved change is always at a server that is a home, or has been one, on some ring.
4. A server's word under ring R covers every copy that it has of which the listener is a home on R, guests' copies too. A server
   that is no home on R confirms nothing, so by 2 nothing more reaches it while R lasts. Its word is needed once. A home's is
   needed again and again, and `in_touch` is its age.
5. Entries in the roster only rise. So every ring that anyone can have used since the settled one lies between that and the
   present one, unless someone knows a later one, and then no word is exchanged until both do. Each entry that differs may have
   been passed over or not, which gives the former homes.
6. Once all of those have given their word, and what they had is on this disk, the present ring is settled.

A copy carries no record of where it came from. The doubt belongs to the ring, so a new home that copies an old copy has the same
doubt as its source, also after a restart.

**Opening.** A saved change is on two machines. So a peer that lacks only one machine's word has everything, and serves at once while
naming that machine. With more missing it needs a witness.

**Dating a word.** A heartbeat that has just arrived can be a minute old. So each one echoes the receiver's last clock reading plus
the time since that arrived, which is a lower bound on when it was sent, in the receiver's own time. Versions are announced before
each heartbeat on the same connection, and a gap in the frames voids the word until the next comparison.

**`safe`.** Equal digests would do for an idle cluster, but a busy one never has any. And only a holder knows which documents there
are: an empty disk lacks nothing that it knows of. So each holder asks each home for a receipt for all that it has announced.

**Lists.** The union over all servers has every saved document, if guests answer too, and if a copy that is dropped between two
answers is remembered. Old copies can show a title to a removed reader, so a second round lets newer ones object.

## What is left open

- A server that drops a copy and restarts within one list's two seconds has forgotten it.
- Step 3 needs the confirming home to keep its disk. If it is put back to an older state while the edit's only other copy is with a
  guest out of reach, the homes are in touch and lack the edit. The simulator finds this in about one seed of 1,500.
- The simulator still finds a wiped founder whose only company is newcomers that joined through it. They are a new cluster by every
  sign that they have.

## Wrong guesses

- I first asked all servers after a join only up to 12, as a search does. The simulator failed rings of 14 and more: with 65 points
  in each mean, a few joins move a small ring's points anywhere. The bound is now 64.
- I guarded a laptop's pushes and forgot that a returning home pulled from its pins while it caught up. The story of the removed
  user's laptop still failed.
- A home's word to a laptop says nothing of a document that the home does not know to be pinned. The judge found that.
- A sweep that found the work already taken back said `complete`, though that other revert was on one disk. The judge found that too.
- An outdated `--join` address on one replaced disk kept a whole cluster from being safe. Two machines that hold documents and have met
  their lists now outweigh it.
- Rebuilding the ring only for changes that move documents left two peers with different digests of it for good, since a server
  that was down and came back differs only in its incarnation.

## Figures

The real processes ran on a shared 32-core machine with a load average of 70 to 100, so small differences mean nothing.

| What | Before | After | Method |
| --- | --- | --- | --- |
| Frames, three peers, 400 keystrokes in a minute | 1,916 | 1,900 | The stories' cluster, at the commit before and after |
| Frames in an idle minute | 450 | 450 | The same |
| Bytes in an idle minute | 14,850 | 23,244 | The same. A heartbeat grew by 19 bytes. |
| Restart of three peers with 20,000 documents, until one opens | 0.43 s | 0.41 s | `retract up` of the first release and of this, in turns, median of 13 |
| Until its reply has every replica `in_touch` | 0.44 s | 0.60 s | The same. The first release said so without evidence. |
| Processor time of a peer in the first 1.5 s | 0.20 s | 0.20 s | The same |
| `status` calls that said Safe at 20,000 edits/s | | 67 of 67 | `retract-bench load` on those peers, which were overloaded: a keystroke's median wait was 0.3 s |

Of the first 23 stories in `tests/stories/claims.rs`, 17 fail at the commit before. The rest guard against needless doubt, or
against faults of this design.
