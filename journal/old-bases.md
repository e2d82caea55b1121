# Edits at an old base on a busy document

## The problem

A client's offsets refer to the text that it saw, which on a busy document is never the present. Stepping the tree back
to that base and forward again costs the changes since. We thought of that as a few microseconds.

On 50 machines at 50,000 edits a second, the three replicas of the hottest document (100 authors, 2,000 edits a second)
stopped answering for over 20 seconds, and took their other documents with them. The profile had 60% in stepping back. The
cost feeds on itself: one hiccup makes all bases older, older bases make each edit slower, and it never recovers. A
revert or a 2,000-splice edit in that window was flipped twice for every edit in flight.

## What we tried

The figures are from a scratch program, not kept, in which 100 authors edit one 50 KB document in random turns, each a
fixed number of changes behind with their own last edit added. The machine was shared and busy, so read the ratios.

| Changes behind | 0-9 | 10 | 100 | 1,000 |
| --- | --- | --- | --- | --- |
| Step back for each edit, with the remembered outlook (`4b46dab`), µs an edit | 49 | 129 | 459 | 844 |
| With the trailing copy (`1082757`) | 60 | 155 | 435 | 424 |
| And recognising the replica's own past versions (`9981c19`) | 7 | 12 | 41 | 65 |

**The trailing copy.** The bases of lagging writers are near each other, however far all are from the present. So a
second replica stays at the last base and steps only to the next. Because a change is a function of its request and base,
it builds the bytes that the document itself would, and the document just receives them. The copy is made once stepping
back has cost as much as a copy, and dropped after 20,000 operations without a writer far behind.

We weighed two other designs and built neither. Shifting the offset by the sizes of later changes, without flipping
anything, is perhaps eight times cheaper but still grows with the lag. Keeping two visibilities in one tree, as Eg-walker
does, needs no copy, but doubles every standing, level and sum, and taxes each edit of every quiet document.

**Our wrong guess** was that this would be the whole fix. The second row shows that it only stopped the growth. Counting
instructions showed 2.7 million an edit, nearly all in the priority queue that walks the graph to find what the base
lacks. With 100 concurrent authors a change has some 70 parents, so the walk is the lag times the authors.

**Recognising a past version.** A client's base is nearly always a version that this same replica once had, with the
client's last change added. Such a version holds exactly the first so many operations in local order. Each segment of the
graph now records how many heads there were after it, and its first child, which makes that an exact test in one pass over
the base's heads. Nothing older is walked. That gave 0.25 million instructions.

**Old hashes.** Beyond 1,024 operations of lag, checking a base meant hashing a block again, and one cached block was
thrashed. Twelve are kept now. We changed this on reasoning and did not measure it apart.

After these, the 50-machine run at 50,000 edits a second held, with no failure and the right text on every replica.

## Three ways to find what a base lacks

By now there were three: the walk that works for any version, the test for a past version of this replica, and the
remembered *outlook* of the writer's last edit. We suspected that the second had made the third useless, and switched
each off in turn. The figures are µs an edit with its version, the least of three runs of a scratch program with three
replicas, on a busy machine.

| Writers | All three | No outlook | No test for a past version |
| --- | --- | --- | --- |
| 100, each 10 to 20 changes behind | 8.6 | 8.8 | 162 |
| 100, 50 to 100 behind | 25 | 20 | 90 |
| 100, 500 to 1,000 behind | 74 | 97 | 100 |
| 6, 1,500 to 3,000 behind | 15 | 28 | 15 |
| 6 that build only on their own last edit, 10,000 edits in all | 1.6 | 186 | 1.6 |

The suspicion was wrong. Each covers the case that the other cannot, and without the outlook an agent that never reads
again costs the square of its edits. So all three stay. The outlook cost an allocation for each edit at any old base,
and is now remembered only for a writer more than 32 operations behind.

## The walk during a heal

On real machines with 80 ms between offices, a heal stalled the hottest documents for up to 22 s, and the profile was
nearly all in the general walk. Its answer was small. A base from another replica, as after a client moves, is no past
version of this one. And while two sides catch up, each new change from one names a change that lies far back on the
other, so the walk went down that whole side only to learn that the base holds it.

Queueing each change once, by two bits, made each step cheaper (`e8f4a4c`). The walk now also ends early: an operation is
an ancestor of all later ones in its chain, so an old parent is in the base as soon as a later operation of its chain is
known to be, or of a descendant's. That is tried after 64 steps and at each doubling. On a generated graph the walk took
862 steps after a partition of 1,000 changes and 18,454 after 20,000, and now takes 256 after either.

A scratch program with three replicas, 100 authors and a partition of 24,000 changes showed less: with 30% of bases from
another replica, an edit during the heal went from about 210 µs to 115, in single runs, and the walk is now 3% of that
profile. It never stalled as the real machines did, before or after. On those, with both changes, the heal took
2.4 s at 2,000 edits a second. At 2,800 it still took 16 s, until clients with many unsaved edits became slower to move.
[load-at-scale.md](load-at-scale.md) has those runs.

## Passing changes to the copy

The trailing copy took each change as another replica would: encoded again, hashed, parsed, and each of its parents
looked up. Its own changes went back to the document the same way. But the two apply the same changes in the same order,
so their small integers agree, and a change can pass as it is stored. Only targets and attribute writes need
renumbering, since a refused write can add to those. With the smaller gains in [engine-speed.md](engine-speed.md), an
edit by one of 100 authors went from 19 to 9.6 µs at 20 changes behind, and from 42 to 22 µs at 100.

## One pool in place of six ways

By the first release there were six ways to edit at an old base: stepping the document, the trailing copy, a
[branch](pipelining.md) for a connection, the [predecessor](long-backlogs.md) after a merge, a draft on a worker, and a clone for
several splices. Each copy was a whole document, and three files guessed when one paid. An agent on HTTP got no branch.

Once the history was apart from the checkout, all could be one thing: a *spare* checkout on the same history. An edit takes the
nearest. A checkout is copied once its steps have cost as much as a copy, and a spare goes after 20,000 operations without use.
There are at most 16, in at most 16 MB or twice the present checkout. Three things made that enough:

- **A spare takes in an operation only when it has to show it.** So a writer who builds only on their own edits has one that never
  sees anybody else's, and the one from before a merge never sees the backlog.
- **Walks race.** Finding what the present has beyond a base costs the distance to the present, which is what a far spare is there
  to avoid. So the walk from the present and those from far spares get a budget that grows fourfold until one arrives.
- **A very far base is an errand.** A worker steps a copy there and hands back the checkout, not a change. The next edits find it.

The figures are µs an edit, from a scratch program that was not kept, run beside a build of `ab9a881` on a machine at a load of 50
to 75. Each has two runs. The new column also has the new edit rules.

| Writers | `ab9a881` | The pool |
| --- | --- | --- |
| 100, each 10 to 20 changes behind | 12 to 15 | 8 to 14 |
| 100, 50 to 100 behind | 28 to 35 | 33 to 37 |
| 100, 500 to 1,000 behind | 81 to 109 | 43 to 48 |
| One run, 2,000 edits on one base: the first 200, and the last | 15 to 17, and 285 to 400 | 34 to 81, and 35 to 57 |

**Our wrong guess** was that more spares could only help, since each shortens the others' steps. In a hot document every spare has
to take in every change. With a copy whenever steps had paid for it, 100 authors who lag 100 changes took 58 µs an edit, and with
one spare 27. A spare is now copied only for steps of more than 64 leaves for each spare that there is. And a far spare that
nobody needed any more made every edit race it, until the walk from the present was given the first turn.

**Edits that all name one base** were still quadratic with the pool, at 170 to 260 µs. Each forks its run, and so may be a resend,
and was compared with every earlier fork. Forks are now listed by the slot at which they edit.

**Sharing the history's blocks between copies** was planned and not built. Spares share the history already, and only an errand,
a merge or a snapshot copies it. Copying the whole loaded document of 3 million operations, as `ab9a881` stored it, takes 2.3 to
4.6 ms.

## What is left

The cost still grows with the number of heads, since a change names them all: 2.7 KB a change at 100 behind. Finding the tip of a
run looks at each of its forks, at a few nanoseconds each. A spare that writers with far different bases share is copied only while
there is room, and after that they pay for the way between them.
