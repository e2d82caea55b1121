# A second reading of the tests that changed since 7cb9202e

A model that wrote none of these changes read each, up to 42db5a43. It ran no test. Tests that were only added are left out.

## Easier

| Test, commit | Verdict |
| --- | --- |
| `known_long_backlog.py`, `review_places_time_grows.py`, `scale_largest_request_holds_its_peer.py`, a7164533 | **CI no longer runs them**, since they now need `speed`. Their old mark let them show the fault or pass, so no verdict on speed is lost. But CI did fail if their set-up broke or took ten minutes, as when a peer died in catching up on a million changes. Their limits are the same, the known issues still list all three, and run by name they must now show the fault. |
| `the_tightest_group_above_the_process_counts`, `allowance.rs`, 239f7054 | **Removed with the code that it tested.** A library now reads the limits of control groups. The new tests check the budget's arithmetic, and that the limit lies between 1 and the machine's memory. No test shows any longer that a container's limit, or its parent group's, is found. |
| `operate_lone_damaged_witness_fails_backup.py`, 602bbe69 | **A little easier.** It now waits up to 60 s for the document's new snapshot before it stops the peer. The last verdict is the same. It no longer tries a stop straight after `accept-loss`, which on a busy machine leaves a folder that `verify` and `backup` still call damaged. That was so at 7cb9202e too, and the product is [unchanged](../bugs/script-stops-before-a-snapshot.md). |
| "a busy peer is kept for as long as it says anything", `link.test.ts`, 7a89f6f2 | **Easier, with cause.** Its last 2 s were silent, and now have a pong every 100 ms. A tab that only reads is now meant to try another machine within a second, which a new test demands. Another shows that a peer that speaks in time keeps the tab. |
| Time-outs in the scripts' helpers, a7164533 | **Longer in set-ups only.** For the former users of `_replica.py`, the wait for Safe went from 20 to 30 s and a command's limit from 30 to 60 s. A status may take 30 s, where it had 15 or 60. The two scripts whose verdict is a command's time-out name their own 30 s. |

## The scripts in tests/bugs

Each script's syntax tree was compared with the old one, without imports and with the helpers' new names. 659 are equal, marks included. The 47 others were read, and so were the old and new helpers.

| What | Verdict |
| --- | --- |
| `conftest.py` for `run.py` | **As strict.** Exit 1 without a traceback is the fault. Any other failure, or 600 s, fails whatever the mark. An open script that passes fails, and so does an unknown need. The mark that allowed both results is gone. |
| `_peers.py`, `_cluster.py`, `_network.py`, `_probes.py`, `_faults.py`, `_writers.py` | **As strict**, but for the time-outs above. The former users of `_service.py` and `_check.py` now start from Safe on one server, where they began once every server had met the others. All peers now ignore the signal for a file that is too large, so the storm's full disk makes writes fail and no longer kills the peer. |
| `_live.py` | **As strict.** A library now checks the handshake and frames. A ping no longer counts as the end, and silence raises an error where it gave an empty message. |
| `firm_disabled_users_laptop_serves_on.py` | **Stricter.** It is no longer open, and tries a revocation too. |
| `known_empty_and_stale_holders_answer.py` | **Stricter.** It is no longer open. The case that is left, past the grace period, is a known issue with no test. |
| `operate_new_disk_halves_clause_revert.py`, 40ff4f45 | **As strict.** Its set-up reads the stale copy, since a plain read now waits there. The revert, the verdict and the control are the same. |
| The others of the 47 | **As strict.** They have new names, orders of arguments, or a helper in place of their own code. |

## The rest

| Test | Verdict |
| --- | --- |
| The simulator's judge and inspector | **Stricter.** Walls are judged, also after a restore, and two more bugs are planted. A third file, where there is one, now gets a wall in place of a removal. A disk is not destroyed if it alone has the matter or its saved wall, as for revocations. The seeds keep their numbers, but play other histories. |
| `planted/run.sh` | **As strict.** Its control runs just the stories that catch a planted bug. The Rust tests run all. |
| `agents_that_stream_far_ahead_of_a_full_peer_are_refused_and_leave_no_backlog` | **Stricter.** The same story must now pass. |
| `an_owner_cannot_move_a_document_out_in_an_office_that_has_not_heard_of_her_wall` | **Stricter.** The open story is replaced by one in `leaving.rs` that must pass for five ways of being shut out. |
| `a_review_that_runs_out_of_steps_ends_soon_and_leaves_the_document_as_it_was` | **As strict.** Each look first forgets what earlier ones kept, so that its steps are comparable. A new part checks that a look that is given up keeps nothing wrong. |
| The register's model, `firm/tests.rs` | **As strict.** It names the wall itself, since the product's word for an ending has grown. |
| `api/firm/log.rs`, `api/refusals.rs`, the store's `crashes.rs` | **Stricter.** More is asserted, and the 1,500 seeds of crashes also run with packs. |
| `random.rs`, `lag.rs`, the store's `backups.rs`, the harnesses of retract-sync and retract-peer | **As strict.** New arguments only. The seeds are still 0 to 600. |
| retract-traffic | **As strict.** The judge is unchanged. `--aged` is extra, and without it the same dice are drawn. |
| "a peer that owes an answer…", `link.test.ts` | **As strict.** The same times. The second peer now welcomes the tab before it is timed, and the first must then be closed. |
| `web/tests/provider.ts`, `browser.ts` | **As strict.** The provider now drops reused connections. Two waits changed, and no assertion. |
| retract-bench's load, `waits.rs` | **Stricter.** A request that waited for a lost connection now ends no earlier than the loss. |
| `./test`, `.ci/run` | **As strict**, but for the three scripts above. Each test program, the doc tests and the long histories still run, and a failure in any fails the whole. |

## From 939b6909 to 42db5a43

| Test | Verdict |
| --- | --- |
| `news_is_held_in_proportion_to_the_work_until_strain_takes_over`, 2a626dc3 | **As exact, of a slower design.** It expects holds of 30 and 59 ms, where it had 12 and 23. [The figures](../figures/against-492499d6.md) show readers waiting longer. |
| `scale_heal_kills_peer.py`, c5266597 | **The same trial, but no longer of the default.** It failed under the new default, and now passes `--memory-mib 512`. That was the default at 7cb9202e, and is today's under its 2 GiB limit. The limit and the verdict are the same. A peer whose limit is lowered after its start can now die, where it survived this trial before. |
| `documents_get_a_third_of_the_peers_share_of_the_machine` | **As exact.** A container's budget is smaller, and a case is added. |
| `status_says_when_edits_are_not_safe`, 0f7fdf1f | **As strict about status.** It writes only once the peers have noticed the cut, so it no longer tries a write that meets the cut. |
| "a revert whose reply was lost…", `doubt.test.ts`, 0a3eacd4 | **As strict.** The tab is kept on the server whose reply is lost, which the test had assumed. Its assertions are the same. |
| `check_on` in `under_faults.rs`, fc9643f1 | **As strict.** Faults begin only once the recorder has written, so none is spent before the load. |
| `restart` in `web/tests/cluster.ts`, 0b9bdd7c | **As strict.** It waits for the old process to end. |
| Three stories of retract-traffic | **Stricter.** Two are no longer open, and one of those now keeps the word `Reduce`. The third expects `56.7% refederal`, where it had the two joined. Four new stories in `marked` record results that are still wrong. |
| retract-bench's load, and `compare/main-job` | **As strict.** The load also prints the course of the slowest reverts. The script's steps have moved to `job-steps.sh`, with the same defaults and verdict. |
