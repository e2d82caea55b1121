# What stands between the word engine and its gate

The old policy is deleted here, and every part is built. **The gate is not passed,** so this was not merged. We chose that over shortening the tests that show it.

**One cause makes most tests fail: a read replays its region's whole past.** 120 racing steps in eight words took 8 s, a preview in a busy clause takes 200 to 830 ms against 60, and a judge's story takes 2 s
against 0.15, so the gate cannot even be counted. Memos and narrower fences helped, and did not cure it. Next: keep a reading across changes and extend it by each key, treat a move as one key, and rehearse all outcomes from one reading.
If that fails too, store each key's holds at its origin, since a key's words are now a fixed fact.

| Fails | Kind | Page |
| --- | --- | --- |
| `words::the_engine`, seeds 2030691, 2093428, 2036811 and 2022748 of 103,616 | Replicas, past versions or the model differ | [equal-replicas.md](equal-replicas.md) |
| `restoring::outcomes_are_true_after_later_edits…`, seed 387 | A backspace hides more than its letter | [choices-on-words.md](choices-on-words.md) |
| `released::…::of_ab9a881` | The undo of an old settlement loses words | [released-changes.md](released-changes.md) |
| The seeds and three stories of `retract-traffic`'s `drafting` | Wrong words, and lists that are still the old policy's | [model-of-reverts.md](model-of-reverts.md) |
| `random`, `crowd`, `the_markers_of_blocks…`, `columns_with_wrong…`, `lanes`, `moves_that_would_hold_up…`, two of `exact.rs`, `every_promise_holds…`, six long scripts | Too slow | [cost-of-reads.md](cost-of-reads.md), [placing-text.md](placing-text.md) |
| `repairing_costs_no_more…`, `a_report_reads_no_text…` | Over their bounds on steps | [one-reader.md](one-reader.md) |
| `lag::writers_that_build_only…` | Two patches come in another order | |

The whole suite has not run on this code. Before the merge, someone who did not make these changes must judge them:

- The bound for a very long passage went from 2 to 20 times its length. That is not confirmed.
- About 120 final texts of `stories.txt` were made anew, and only 35 were read. Five stories there are still marked.
- The model's test of invariants leaves out spans that part a row inside a word. With them, 29 of 6,000 fail.
- `$1,000,000 fair` and `shipment invoice date` are lawful, but worse than the release gives. A half-typed word in a pasted sentence now goes.
- Nothing independent checks the order that moves give, since the old oracle is gone.
- Taking a pictograph for a flank speeds up only the text that one fault test writes. Time Chinese too.

The README, the changelog, ARCHITECTURE.md and the known issues still describe the old policy.
