# A second reading of changed tests

This covers `ee9fc3bf` to `6bca309b`. It was made by reading, by a checker who wrote none of the changes. Nothing was built or run.

| File | Change | Verdict | Put back |
| --- | --- | --- | --- |
| `stories.txt`, "Easement…" | The text improved, but its mark went from the blemish `Spacing` to `RaceMatters`, which accepts any differing raced text. | **Weaker** | Equal texts, raced or not. Until then, pin the raced one. |
| `live_resend_after_run_closed_shows_twice.py` | Its fix closes the run by hand, and drops the peer's restart. | **Weaker** | A case with the idle close, `a.stop(15)` and `a.start()` |
| `live_revert_halves_a_stream_that_changed_peers.py` | Stricter texts, but no control | **Weaker** | The run begun on `a`: refused, whole or `unreachable` |
| `cluster_retried_take_back_takes_later_work.py` | More cases, but no control | **Weaker** | The cut after the first try has spread |
| `word_export_prints_markdown_marks.py` | Its control was replaced, and I found no other test of a `./` link. | **Weaker** | `[terms](./docs/terms)` as a control |
| `promises/judge.py`, `lasts` | An echo is not durable, so the old judge was wrong. But the second counts from the connection's end, and slow disks excuse too. Saved edits are unaffected. | **Doubtful** | Count from the echo. Excuse only faults that end the process or fail its writes. |
| `drafting.rs`, four fixed seeds | Only two kinds of fault fail. `Crashed` or `Garbled` passes. | **Doubtful** | Pin each seed's outcome. |
| Simulator, `is_serving` | No watch is awaited, even with every machine back. | **Doubtful** | Exempt watches only while a server is away. |
| `clocks.rs`, `…once_its_server_is_given_up` | An added restart keeps the old outcome. | **Doubtful** | Also play it unrestarted, with nothing `unsure`. |
| `together.test.ts` | A stricter export, but the seeded undos now avoid resting where the note is cut out. | **Doubtful** | The old walk as a second case |
| `operate_upgrade_changes_answers.py` | A sweep from ab9a881 may still change its name. | **Doubtful** | `reply["sweep"] == name`, marked open |
| T5, T6 | T5's judge is unchanged. T6 demands that steps are taken. | Sound | |
| `moves.test.ts`, `choices.test.ts` | Racing words keep their line; a tab is offline during set-up. Final texts are unchanged. | Sound | |
| K42's other stories | Fewer runs may be `unsure`. | Sound | |
| K57, `losses.rs` | Safe during the cut is no longer demanded, a recorded cost. The kill still follows the first Safe. | Sound | |
| `carriers.rs` | A narrower excuse and more audits. Only tries that selected nothing are skipped. | Sound | |
| `player/live.rs` | One doubled space goes, if `adjusted`. The rest is exact. | Sound | |
| Seed 27; `paragraphs.rs` | A blemish again; fewer open seeds, judged after the servers' repairs | Sound | |
| `word3-5`; a restore retried on 0.5.0 | Marked open, with known issues | Sound | |
| The rest | Stricter, or new arguments, mocks, waits and scheduling | Sound | |

## The 14 earlier findings

| Finding | Now |
| --- | --- |
| f1998009, `repeated` | Put back, with its story. The 116 commits were not reread. |
| 37b0be57, two first lists | **Partly.** A script demands marks, and there is a known issue. The excuse stays, with no open story. |
| af918cbf, 729c80ad, 5% | Put back, as open |
| a8a504fb, an agent's ID | Settled by an open script |
| cbae347d, flood | Put back, without an open mark |
| 7109e004, spaces | Settled: only beside the cut's words |
| 118067a6, K23 | Settled by an open script |
| 61a91569, old disks | Put back, with a known issue |
| 7461f8ec, doubled keys | **Not settled.** Marks and one revert are tested. I found no script that then deletes and undoes. |
| af918cbf, `revert_clause` | Settled as open: 44 refusals are pinned, 32 of them needless. |
| 4a026d8b, sweeps | **Partly.** `unsure` is asserted, and the name from e710879b, but not from ab9a881. |
| fed71c40, open lists | **Partly.** The rule is back, with six seeds. Seed 2 stays, and `stories.txt` has three new open stories. |
| c073612f, `0..8` | Put back |
| f8ec5c7d, `call` | Settled: resending is opt-in. |
