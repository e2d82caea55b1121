# Judging a cluster from what its clients saw

## The problem

Replicas that agree can all be wrong, and an oracle built on the engine repeats the engine's mistakes. The checker had
to decide what the text must be from requests and answers alone. It was written from the promises and the API, before
the engine had any bodies.

## Giving text an identity

Three ways were weighed on paper. Only the last was built.

| Way | Why not, or why |
| --- | --- |
| Replay the record on a second, slow CRDT | It would need the same ordering and the same edit policy, so it would be a copy of the design, and would break whenever the policy improves. |
| Unique words, such as `w17 ` | The spaces between them have no identity. A replacement keeps the space that it shares with the old text, so after a revert nobody outside can say which spaces should be left. |
| One unique code point for each character | Every character of every read names its writer. Planes 4 to 13 give 655,360 of them, none is a letter, and each takes two UTF-16 units, which tests that unit for free. |

The price is that no rule about words ever fires. Those rules run once, at the origin, so faults cannot change them.

Order is checked without knowing Fugue: every pair of neighbours that any client saw or wrote is an edge, and the graph
must have no cycle.

## What a client cannot know

**Did an unanswered write land?** Each edit has three states. It is known to have landed if it was saved, if it shows
at the end, or if a landed edit was built on it. That last rule is what catches a peer that confirms a change without
its ancestors.

**Who won a race?** Clients never see levels. The checker bounds each request's level from below by what its peer is
known to have held, and from above by everything sent before its answer. If only one parity can win, the run must end
that way. Otherwise the peers may choose, but all of them the same, and the text must follow.

**Was that cover right?** The promise excepts "slots that others later changed", and leaves the rest to policy. A
checker that accepted any report would let a peer excuse lost text by listing it. So every sixth character of the first
text is never deleted, and an excuse holds only if another run deleted something between the same two of those.

**Was a revert partial?** A whole-run revert also covers edits that arrive later, so a peer that accepts one too early
ends with the right text anyway. The final text cannot show that bug. The recorder therefore asks the same peer for the
run just after each accepted revert, and the checker compares the count of edits with the change that was named.

**Did it converge, if nobody stopped typing?** Versions never match under load. The checker looks only at characters
that were accepted before the heal and stay to the end, and requires them in every read from 5 s after it.

## The live socket, and whether the record reaches it

A day of work for speed added ticks, rows of changes, a private branch for pipelining writers, a return by version, and
backlogs that replace the document. The recorder spoke only HTTP to small documents, and so reached few of these.

A live edit fits the existing record: its answer is `durable`, the notice after it `saved`, and a lost connection leaves
it unknown. A mirror is recorded as one more read, so every rule about reads applies to it. Busy documents seldom give two
readers the same version, so the recorder also asks the peer for the text `at` each recorded mirror's version.

Temporary prints in the peer showed which paths a run took. The first three runs with `--heavy` passed, and in the one that
had the prints no backlog had been merged: the bulk edits had no `base`, every peer refused them, and the recorder ignored the
answers. Such a refusal now fails the check. With that mended, a run of 150 s had 21 merges, 7 of them under watchers.

Three bugs were then planted in real peers.

| Planted | Result |
| --- | --- |
| A merge sends its watchers no patches | Caught 36 times in a minute |
| A welcome with over 20 patches leaves out the last | Caught 57 times in a few seconds |
| A restarted peer answers from its disk without catching up | **Missed** in two returns with an old disk, then caught 7 times |

The checker used to give a restarted peer the five seconds of a heal. A rule without that allowance still missed the third
bug, because the peer repaired itself before any reader came by. The recorder now polls a stopped peer every 2 ms and reads
its documents as soon as it answers.
