# The simulator

## The problem

The five promises must hold through faults whose bad orderings come up once in tens of thousands of runs. Real clusters
give a few runs an hour and cannot replay any of them.

## Decisions

**Our own event loop over the sans-IO node, not a simulated tokio.** The node and the store take events and return
actions, so the simulator is a priority queue. At first it imitated the HTTP layer. It now runs [the real handlers](service.md), and only
TLS, framing and threads are left out. We did not try turmoil.

**Clients and faults are `async` functions** on an executor of about 100 lines. "Stop the machine, wait, start it" and
"try, time out, retry elsewhere while the first attempt lingers" read as written. As hand-written state machines they
would have been most of the code.

**Each seed draws its own cluster, thresholds and subset of faults.** With everything on at once the cluster is mostly
down, and little gets far enough to go wrong.

**Two judges.** The checker sees only what clients saw, and needs a loss to happen before it can complain. The audit
rebuilds documents from the bytes that are sure to survive a power loss, at the moment of a confirmation or a drop, and
so needs no crash to follow. With every answer audited, a seed took 380 ms on a loaded machine, and a profile put 42%
in the audit. It now takes a quarter of the answers, and every drop.

**How much may be destroyed.** One lost machine per run would have been easy and weak. Instead a fault that destroys
data is allowed whenever every saved change is on some other machine's disk, even just after another loss. Most of the
wrong denials below needed that.

## What it found

The first 300 seeds ran a minute after the engine first existed, and 289 passed. The product's bugs came from the
next few hundred thousand. Seed numbers refer to the commit before each fix.

| Seed | Where | Bug |
| --- | --- | --- |
| 701, 2550 | Engine | An edit at a base where its run stood reverted was accepted after an undo, but was hidden in the version that it named. The writer's next offsets deleted other people's text. |
| 35308 | Engine | The same base with a list of splices indexed past the end of the text. Our first fix had left that path open. |
| 20775 | Engine | A span revert that starts inside a restated burst also took back the edits before the span. Only one seed ever hit it. |
| 16471 | Node | A guest that became a home kept what it had heard as a guest, and served a text 8 s old. |
| 214, 242, 5540, 10237, 13400, 14020, 25371 | Node | Peers that had lost their disks or rosters found each other, took that for the cluster, and said "no such document". It took four rounds to close. |
| 3711, 8178 | Node | A document was denied while its last holder was declared down. |
| 146765 | Node | A document saved in an outage, on a guest and on a machine that had just joined, was denied by the peers that came back first. Closed up to 64 servers, by asking them all. |
| 33988, 43012 | Node | A dead machine with half the peers was never declared down, since the majority rule counted peers. |
| 33032, 37885 | Node | A laptop kept roster news that every server had lost, and disagreed with them about homes for good. |
| 35302 | Node | A stray change on a guest showed as damage until the document went idle. |
| 31381, 66174 | Node | Damage to an idle document's snapshot was never noticed. Peers now check every document once a day. |
| 94051 | Node | A catch-up that outran the disk backed off as if the sender were slow, and missed the five seconds. It needs a far smaller backlog limit than the default. |
| 51540 | Store | After a passing error, a queued job removed a segment and left the one before it. |

A seed stops reproducing its bug as soon as the protocol or the simulator changes. We kept 104 of them as a net for a
while, and then replaced them by stories, most in `retract-sync/tests/stories/regressions.rs`. The bug of 20775 went with
the code that had it, and that of 146765 shares a story with 3711. We could not make that of 35302 happen by hand.

With the real handlers, the documents of marks passed 2,000 seeds as they were. With words, sharing and sweeps, and the
engine's new rules, a few thousand seeds found these:

| Where | Bug |
| --- | --- |
| Engine | A passage of a run that had forked had another ID on each replica. |
| Survey | A peer with an empty disk and no roster yet called an empty list, and a sweep of nothing, complete. |
| Survey | The listing of the replica with the latest change won, though another had the author's latest run. |
| Sweep | A replica that was cut off made the sweep's revert without some runs, and each later pass found its key and said complete. |
| Node | A copy whose summary had been damaged was open to everyone once mended, until its next run. |
| Engine | An edit after a revert of a passage looked for a slot that its spare checkout did not hold, and panicked. |
| Engine | A new rule wrote typed characters again beyond hidden text, which undid a racing deletion of them. It now does so only for letters. |

Reading the code for those also showed that a summary which a crash had left old counted as a full answer.

**Four seeds, one cause.** Of seeds 0 to 999, two ended with replicas whose disks rebuilt to different lengths (33, 68), and in
two a version's text was not what its client had worked out (209, 779). We suspected soft spaces, and then changes that encode
differently a second time. In fact a resent key went unrecognised, since its slot lay outside the gap that the search by site
looks at, and the history took the same change twice. A probe for that fired in all four, on traces that were otherwise
the same bytes. `a4f9f78` had already given such keys a fingerprint. Now a draft is also compared with its rivals before it
is kept, and the random histories resend every edit, which they had never done.

The suspicion was right about another bug. Three typists in a few lines (`tests/crowd.rs`) showed a soft space that appeared
some ten characters from an edit, in 18 of roughly 80 long histories. Pins were worked out only inside a window. Now the checkout
says which gaps would change at the end of each edit, and those are pinned wherever they are.

At `8c4fed2`, 3 of seeds 0 to 4,999 failed:

| Seed | What happened | State |
| --- | --- | --- |
| 731 | A sweep heard from every server by way of others, but its step ran on a stale replica that reached no home. It found nothing, and said complete. | Fixed. Our first guess, a roster that had given up on the holders, changed nothing. |
| 4466 | A span that is all of a closed run is written as a revert of the whole run, so that two names are one revert. An unsaved edit that had raced the close arrived later, and was taken back too. | Open |
| 4871 | After three machines had joined in bad weather, a replica still lacked changes 5 s after the heal. It knew that it was behind. | Probably fixed. A sender kept its four places for snapshots for 10 s if their last acknowledgements were lost. A story shows that, and the seed passes now, but it plays out differently. |

Two of our checks were wrong. A tunnel whose acceptance was lost left a socket with another peer than the one that the audit
blamed. And a sweep that begins while servers are silent can part earlier runs from later only by the clocks, so the check
now leaves out the runs within their error.

**One is open.** In seed 136924 (at `ecfb41d`) every `--join` address is on one machine, which loses its disk and is cut
off. New machines then join through it, and together they deny a document of the old cluster. Nothing is lost, and the
rosters merge at the heal. We found no fix at first, and left the simulator able to draw it, about once in 200,000 seeds.
[Part of it has been fixed since](placement.md#a-404-that-cannot-be-removed). The rest is, to those peers, exactly the
founding of a cluster, and docs/guarantees.md states that limit.

The long runs, in order: 99,994 of seeds 0 to 99,999 at `d9dfba1`; all of them at `a6b3d45`; 99,998 of the next
100,000 at `ecfb41d`; and all of the first again at `5ad58b9`. So a clean 100,000 does not mean that nothing is left
at that rate.

## Where the judges were wrong

Each of these failed seeds, and we changed the judge, not the product. They are the places to doubt first.

- **A rotting disk.** The audit blamed a peer whose log file had been removed under it for confirming. No peer can know
  that. Such a peer now counts as holding what it confirmed, and as the run's one loss.
- **Covers inside one run.** The checker let only other runs overwrite reverted text. With a span, the same run's later
  edits can too.
- **The five seconds.** When a dead machine's grace period ended just before the check, its documents had new, empty
  homes. The clock now starts again then. A write by a peer itself, closing an automatic run, gets the same 2 s to
  spread as a client's.
- **Laptops.** One with an empty disk no longer knows what it pinned, so it counts as a replica only if it and the homes
  agree. Its stale reads are not recorded as reads.
- **Drops** to another peer of the same machine, or of stray changes that nobody was told of, lose nothing.
- **Forgetting the roster.** If several machines lose their disks one after the other and cannot reach the rest, they
  cannot tell that from founding a cluster, and may deny a document. That limit is real. A second loss now waits until
  the first victim has stored the roster again.

## The corrections, reviewed independently

Each correction was made stricter or taken out again, and played on 22,000 seeds. Four had gone further than their
reasons, and one of those hid a bug. The list above gives them as first made.

| Correction | Finding | Now |
| --- | --- | --- |
| Laptops | **It hid a breach of promise 2.** In seed 155 a laptop's disk failed as it unpinned a document. The homes stopped sending, and the laptop kept an old text as a pinned copy. The judge left it out because they disagreed. Five seeds failed once it counted. | A laptop asks a home that no longer lists its document, and all five pass. It counts whenever it takes itself for pinned. Recording its stale reads failed no seed; they stay out, since they promise no age. |
| A rotting disk | The peer counted as holding every change, also those that it never had. Nothing was hidden. | It holds only what it gave its store. |
| The five seconds | A restarted clock also excused the old homes. Nothing was hidden. | A second check, which nothing puts off: 5 s after the heal, those that were replicas then have all that any of them had. |
| Covers inside one run | Edits before the span counted too. Nothing was hidden. | Only later edits count. |
| Drops | Right. Two seeds need the exception for one machine, where the number of machines with a copy stays the same. | Unchanged |
| Forgetting the roster | Outside promise 1, which is about one machine. Without the rule, seeds 5757 and 14394 deny a saved document, each in a run with eight replaced disks, and lose nothing. | Unchanged. docs/guarantees.md lacked this limit, and now states it. |

One change was not on the list: simulated peers check their files every 2 s, not once a day. Another run of 2,000 seeds
passed with the daily check.

The traffic judge of [realistic-traffic.md](realistic-traffic.md) was reviewed too. On one engine and 5,000 seeds, its
first version finds an unrestored word in 346 reverts of 10,000, and its last in 8. We read 16 of the first's failures,
shrunk, and blame the judge in each: most are a lawyer changing a word that the agent had only written again. That is a
small sample, and that shrinker drifts towards false failures, so the published count rests on the ledger's definitions.

The review's seeds also caught a bug a few minutes old (6182, 14473). Since `836d98a` a span took in whatever had reached
the peer between its ends, even a concurrent close. One span was then two targets, and an undo lifted only one.
`5891374` leaves closes out, and `79b4f08` goes by ancestry where the last edit saw the first. The simulator's
writers never ask for a span where it did not; [the undo's journal](undo-design.md#spans-among-edits-that-share-a-base) has that case.

With the stricter judges, seeds 0 to 29,999 pass at `5891374`, where all six planted bugs are caught, and 0 to 19,999 at
`c3d10c8`.

Two later corrections narrow that second check. In seed 26849 a laptop unpinned a document after the heal, dropped it,
and was fetching it anew at the five-second mark. Halfway through the history it had its old pin but not the unpinning,
and was taken for a replica that had fallen behind. In seed 134069 a server counted as a home at the heal, then ceased to
be one, and became one again just before the mark, when a dead machine was given up on. Both now count as new replicas,
which the other check covers. A server that returns for any other reason is not excused, since that is how the
[second move after a drain](placement.md#the-smoothed-ring) was found.

## The planted bugs

Five of the six were caught at the first try. The revert that goes ahead without its named change was missed by all 200
seeds: the peer asks for the change anyway, and has it before any client can look. The simulator now checks, as the
revert is written, that it descends from the change. Counting a replica on the same machine is caught by very few
seeds, because homes are on different machines, so it only arises when a peer that is no home takes a write.

## Later runs

| Commit | New seeds | Failed |
| --- | --- | --- |
| `fa1e3b8` | 10,000 | 6: a pull that never ended, a removal that a guest missed, two false alarms of a lost disk, and two errors of the judges |
| `f697a0f` | 3,200 | None |
| `e8d46a3` | 10,000 | 4: a damaged copy that waited for a pause before it reported a loss, a snapshot dropped on a broken disk, an operator without `--accept-loss`, and a status asked for before a scrub |
| `35c72a6` to `7463270` | 10,500 | 2: a false Safe after reordered frames, and an error of a judge |
| `be44761` | 8,000 | 1: a laptop kept a link under a server's guessed ID |

## Can a seed be several times cheaper?

No, or not in the simulator. We expected the audit to be half of a run, as it once was. A profile of 20 seeds gave it a tenth. The rest is flat: no function has over 4%, the engine's reports have at least a sixth,
the allocator nearly as much, and the rest is the product's messages, loads and snapshots. So only a smaller workload would do it, and that finds less.

Two things were cheap. A disk is read again only after a sync or damage, and the program has another allocator. Together they took 40 seeds from 32.1 and 29.3 s to 24.6 and 22.0 s of processor time, in turn.
They were not timed apart. The profile gave 8% to the reading.
