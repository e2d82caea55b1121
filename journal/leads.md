# Leads on open work, at release 0.7.0

What is known of causes and next steps, beyond [the known issues](../docs/known-issues.md). Most of it is a guess that nobody has tested.

**What the latest fixes left.**
- The two doubled wordings after an old undo come first. 25ab741e mended them, and [was undone](old-drafts.md#why-it-was-undone). Aged seed 83000099 is untraced.
- A fuzz of rejected Markdown redlines ends wrong in 13 of about 250 stories. The four that were read had a move. A second reply with `base: sent` that accepts what the first rejected changes nothing, and says nothing.
- Simulator seed 320 once failed with "report lists U+40001 as None", on a build that was never merged. It is untraced.
- Each of TypeScript's calls makes its own health calls, so 128 writes side by side add to a slow peer's load. The clients keep one distance for all peers.
- A comment follows a short paste only if that names its cut, in the same run and within 200 operations.
- Not analysed: a restore's undo may bring back a run although a revert stands. Write; Bob reverts; Ann undoes; Cy reverts; Ann restores the first version; Ann is taken back; Cy undoes Ann's undo; Cy is taken back; the restore is undone.
- A move between lanes writes a document twice, and `store_cores` leaves the search index out of the room that it asks for. 87 MiB grew by 179.
- Seen once each on a crowded machine, and not traced: a browser test's peer exited with 1 at its start (the tools now keep its log), "clients3-14" pasted a copy, and two end-to-end tests saw a revoked token honoured.
- The simulator's floods on 66 and 200 servers run only with `--ignored`. They compare idle bytes for each link, since the total stayed 2.3 times as high. Nobody else has checked that change, and 200 was not run after it.
- Tests on real peers [fail while builds saturate the disk](bugs/builds-stall-the-disk-of-tests.md). Only those in Rust keep their folders in memory.

**Reverts.** The seeds are in [the counts at da1f4160](counts-after-the-holds.md), and what is left of the judge's false alarms [here](judge-false-alarms.md). Seeds from 91,002,200 are still unseen.
- A hold keeps restored text for good if a third run's value holds it (`is_third_runs`). It should need that holder instead (aged 71000047).
- Traced: plain 84001184 (a row goes on over a colleague's edit), 71000582 (a compound across a move).
- **In 19 of 100 aged stories the way of typing decides whether an original returns,** and CI plays only one. Soft spaces pile up there and may use up a walk's breaks, but that is a guess.
- A later edit judges an old hold again over newer words (plain 71001922). The split-off part of a hold is never released (71000065). `stood` in `sparing.rs` takes a writer's mid-row page as a witness (71000373).
- `check_words` in `movers.rs` should count distinct runs. It now also excuses one run that edits two neighbouring words.

**A revert's speed.** [The busy document](reverts-in-a-busy-document.md) ends with what stands in the way. Code in `review/` that reads beyond the edits' lines, and a repair that reads beyond the words at a seam, must call `Past::note_reading`.
The queue's page and a restore still wait for the whole reply.

**An edit's cost.** See [cheaper edits](cheaper-edits.md). A third of the load's keys claim and release for each word typed before another's word. Halving it needs rules that [judge fewer keys](a-tenth-off-the-engine.md).
Not tried: one commit thread and flush for all lanes, since commits take 7 to 10%.
`retract-bench` crashes under callgrind, in rustix's probe of the vDSO.

**The peak.** [The last runs](where-the-time-goes.md#after-it) and [the long tail](long-tail.md#what-stands-in-the-way) list what stands in the way. `DOCUMENT_COPIES` is older than shared copies, and makes jobs on a large document run one at a time.
A few keys got `run_closed` on one-core peers that had time to spare, and nobody traced it. Test lent hosts with threads that sleep and spin before making documents.
One more round trip in the peers' handshake would let a revoked token in over a 2 s link.

**Lanes and packs.**
- After importing 100,000 documents a debug build still used a fifth of a core, probably for the search index. `compare/many-documents` has not run on a release build.
- `Cleaner::plan` walks all documents on the commit thread for each segment. Moves between lanes have no pace of their own.
- To find bugs cheaply, point `RETRACT` at a wrapper that adds `--cores 3`, and run the bug scripts. Those that read a folder's top fail by design.

**Failures.** See [sick machines](sick-machines.md) and the end of [overload](overload.md).
- Typists who leave a cut-off server get `missing_changes` until the heal if their base holds a change that only it has, probably an opening or a close. `RATE=2000 AUTHORS=400 DOCUMENTS=520 compare/failures … cut` shows it.
- The three HTTP transports ignore `late_ms`, and a write on a cut-off server waits 5 s. Under overload people alone fill the loop, and an agent with one request out is never refused.
- Not begun: the heal of a million changes, a stored snapshot as a first copy, the largest request, and a change of the ring.

**Across contracts.** The queue and search were never asked under the main job, or run beside 492499d6. [Keeping the index](where-the-time-goes.md#the-last-table-070) cost little in one run.
A phrase of the commonest words costs every lane about 90 ms at the loop's priority.

**The firm.** [Matters and walls](matters-and-walls.md#what-a-deed-is-judged-by) says what the two open stories would take.
- What an ousted owner removes, trashes or copies in a cut-off office stands. She can leave a matter without an owner, which an admin mends.
- From reading only: a late deed is dated early if a revocation follows it on its server, and that server's slow clock is set before the heal. A void wall still counts as an ousting.
- From reading only: a stand-in date that has spread stays if its server loses its disk before it learns the time.
- The random seeds have one wall, and no lifting or move. Those are only stories.

**Tests.** Nothing tests that a container's memory limit is found. Four [seeds of the simulator](checks/promises-at-53fa9232.md#the-simulator) fail and have no story yet.
Three planted bugs are caught only after seed 50, and any change of a message's size deals the seeds anew. `same-machine-counts` was lost that way, and now has a story. Those three need one too.
On a machine with ten times more threads than cores, `live_typing_…_every_peer_is_killed` starves, and a peer closes a socket that it passes on, probably after 1.4 s of silence. [Browser races](browser-test-races.md) lists the tightest waits there.
