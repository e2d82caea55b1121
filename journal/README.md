# The journal

These essays say why Retract is built as it is: the problem, each option that was tried with its numbers, and what
failed. Each was written at the time and uses the terms of the code, so read [the engine](../docs/engine.md) and
[replication](../docs/replication.md) first. The [manual](../README.md#documentation) says what is true today. An essay
that has been overtaken says so at its top.

## Key decisions

| Decision | Essays | State |
| --- | --- | --- |
| **Text and reverts** | | |
| A revert raises a number on a run, and copies no text. | [undo-design](undo-design.md), [steps-as-targets](steps-as-targets.md), [restore-is-a-revert](restore-is-a-revert.md) | Current |
| Each edit writes what must survive any revert of another run. | [claims](claims.md), [claims-second-round](claims-second-round.md), [rows-and-spaces](rows-and-spaces.md), [passing-claims](passing-claims.md), [rows-read-as-typed](rows-read-as-typed.md) | Current. It replaced the five edit rules of undo-design. |
| Edits watch only the latest reverted runs, and an older revert's undo writes the holds. | [old-drafts](old-drafts.md) | Current. Watching none was built and undone. |
| A race is judged once, where its two sides meet. | [judging-once](judging-once.md) | Current |
| An undo lifts only what its step holds, by a model without levels. | [model-of-steps](model-of-steps.md) | Current |
| Merge whole words in place of characters. | [words-as-the-unit](words-as-the-unit.md), [model-of-reverts](model-of-reverts.md), [word-engine](word-engine.md), [switch-put-off](switch-put-off.md) | **Replaced.** It never ran on a peer. |
| Moved text keeps its characters, and a paragraph owns its line end. | [moves](moves.md), [paragraphs](paragraphs.md), [the-last-line](the-last-line.md) | Current |
| Reports are worked out on demand, and mark what nobody has read. | [review](review.md), [whole-words-in-choices](whole-words-in-choices.md), [words-by-their-own-rows](words-by-their-own-rows.md), [checking-each-result](checking-each-result.md), [revert-by-clause](revert-by-clause.md) | Current |
| A change is named by its hash, and is the same whichever peer builds it. | [change-format](change-format.md), [resends](resends.md), [old-bases](old-bases.md) | Current |
| Agents edit by quote, and delete only what they have read. | [agent-tools](agent-tools.md), [word-diff](word-diff.md), [reading-contracts](reading-contracts.md), [writes-by-clause](writes-by-clause.md), [safe-defaults](safe-defaults.md) | Current |
| Keep the Word file, store its words, and patch its XML. | [word-files](word-files.md), [word-reply-remainder](word-reply-remainder.md) | Current |
| A rewrite knows what its view added, and moves sentences. | [rewrites-from-views](rewrites-from-views.md) | Current |
| Comments, acceptances and versions are changes like any other. | [comments-and-acceptances](comments-and-acceptances.md) | Current |
| **The cluster** | | |
| One log serves all documents, with a second list to tell damage from a torn write. | [log](log.md), [alarms-for-saved-edits](alarms-for-saved-edits.md) | Current |
| An edit is saved on two machines, and the ring says who confirms. | [saved-rule](saved-rule.md), [sealed-saves](sealed-saves.md) | The ring's part is **replaced** by the next row. |
| Each document lists its holders, and a peer claims only what it has heard. | [holders](holders.md), [evidence](evidence.md), [all-saved-work](all-saved-work.md), [founding](founding.md) | Current |
| A ring places copies on neighbours, and digests find what is missing. | [placement](placement.md), [anti-entropy](anti-entropy.md), [long-backlogs](long-backlogs.md), [slow-links](slow-links.md) | Current |
| Old tails are copied into files that many documents share. | [packs](packs.md) | Current |
| A server runs a whole peer on each core, behind one address and one folder. | [lanes](lanes.md) | Current |
| Holders agree on the one change that a key stands for, but not for reverts. | [one-key-one-change](one-key-one-change.md), [reverts-need-no-quorum](reverts-need-no-quorum.md), [keyed-creates](keyed-creates.md) | Current. It replaced merging the copies afterwards. |
| One secret signs all tokens, and a removal beats what had not seen it. | [peer-links](peer-links.md), [access](access.md), [identity](identity.md) | Current |
| One function decides access, by records that travel with the revocations. | [matters-and-walls](matters-and-walls.md), [groups-and-accounts](groups-and-accounts.md) | Current |
| No run's date decides a sweep or a revocation. | [no-dates](no-dates.md) | Current. It replaced correcting wrong clocks. |
| One format level lets a cluster upgrade a machine at a time. | [format-level](format-level.md), [handing-on](handing-on.md) | Current |
| **Serving** | | |
| A peer has one event loop, and works in ticks when it is busy. | [peer-loop](peer-loop.md), [ticks](ticks.md), [batching](batching.md), [cost-of-an-edit](cost-of-an-edit.md), [loads-and-frames](loads-and-frames.md), [one-fsync](one-fsync.md) | Current. Ticks replaced a pace for each link. |
| An edit reads by stretches, and a late key steps back once. Rules that read less had more faults. | [cheaper-edits](cheaper-edits.md) | Current |
| A revert is planned once, and its report can come later. Busy cores are what makes it slow. | [quick-reverts](quick-reverts.md), [kept-findings](kept-findings.md), [reverts-first](reverts-first.md), [where-the-time-goes](where-the-time-goes.md) | Current |
| Being late costs no more than being on time, and busy peers keep their clients. | [long-tail](long-tail.md) | Current |
| A preview serves its revert while others type. | [reverts-in-a-busy-document](reverts-in-a-busy-document.md) | Current |
| Tuning gives a tenth, and halving an edit's cost needs other rules. | [a-tenth-off-the-engine](a-tenth-off-the-engine.md), [huge-pages](huge-pages.md), [handshakes-and-frames](handshakes-and-frames.md) | Current |
| Under overload, serve by rank and refuse with a time. | [overload](overload.md), [share-of-the-workers](share-of-the-workers.md), [work-limits](work-limits.md) | Current |
| A question to all servers has an owner, a deadline and a budget. | [floods-of-questions](floods-of-questions.md) | Current |
| The browser has no engine, and is told exactly where its keys went. | [live-protocol](live-protocol.md), [editor-sync](editor-sync.md), [exact-patches](exact-patches.md), [editor-marks](editor-marks.md), [receipts](receipts.md) | Current. Exact patches replaced guessing. |
| Clients leave a silent or sick peer, and stay with a busy one. | [reconnect-storms](reconnect-storms.md), [sick-machines](sick-machines.md), [client-retries](client-retries.md), [own-writes](own-writes.md) | Current |
| The queue comes from stored summaries, and an index only proposes documents. | [across-contracts](across-contracts.md) | Current |
| **Testing** | | |
| The core does no I/O, so a simulator can run all of it. | [simulator](simulator.md), [service](service.md), [judge-of-evidence](judge-of-evidence.md) | Current |
| Judges share no code with the engine. | [checker](checker.md), [realistic-traffic](realistic-traffic.md), [judging-the-four-rules](judging-the-four-rules.md), [honest-load](honest-load.md) | Current |
| A bug needs a script only if it takes real processes, and a test that fails at times is a bug. | [scripts-under-pytest](scripts-under-pytest.md), [scripts-that-cases-replaced](scripts-that-cases-replaced.md), [browser-test-races](browser-test-races.md) | Current |

The other essays in this folder are about smaller decisions.

## Records

- [bugs/](bugs) has a file for each bug: how it showed, its cause, its fix and its test.
- [leads](leads.md) has what is known of the open work.
- [checks/](checks) has the results of fault runs and independent checks, each at its commit.
- [figures/](figures) has the measurements of earlier releases, with their methods.
