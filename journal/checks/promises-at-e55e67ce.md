# The 157 promises at e55e67ce

**113 pass, 36 fail, 8 are not exercised**, by the wording of the list as it stood at e710879b.

- A record breaks 3: T1, T5, T6.
- A bug in docs/known-issues.md breaks 33 more. For 19 of them its script showed it here. For 14 I rely on that page: C2, C4, R1, R8, R10, R11, T4, Y2, Y6, F2, A2, L5, D7, B5.
- The judge's raw verdicts over the four records: 143 pass, 5 FAIL (T1, T5, T6, V1, O3), 9 not exercised. V1 and O3 are the judge's error, and count as passes.
- No record lost a saved write or showed a wrong text. Both runs of the drills pass whole. I found no new bug, and did not hunt beyond these runs.

Which promise a known bug breaks is my reading. The earlier count (115, 32, 1 doubtful, 9) took only bugs whose scripts it ran, so the two do not compare.
Its failures R4, R9, R16, R18, U1, W1, Y4, A6, X6, Q5 and V4 now pass, in the records and in their scripts.
A pass means only that these runs did not break it; some have one or two checks. No Rust, browser or pytest test was run.

## The runs

The load ran with seed 8201 on a dev build (246,557 requests, 32 faults) and with 8202 on a release build (227,145 and 31). The drills ran on both (129 and 131 faults).
They had six cores of a machine at a load of 55 to 90. Of 21 open scripts, 20 showed their bug, and `review_places_time_grows` did not.

## Each FAIL, traced

| FAIL | Whose | What happened |
| --- | --- | --- |
| T1, 8202 | The product's, documented | Key k101203 was taken on cut-off m4. Its retry on m5 was `redundant`, since a twin revert stood there. Both copies stay in `/reverts`; one undo lifted both. guarantees.md: "A copy that took back more than that one stays listed." Only the list is wrong. |
| T5, both seeds (12 keys) | The product's, documented | A revert, undo, settlement, restore or Ctrl-Z of a restore that two peers took has two names. After the heal every retry gave one. For six keys that was **not the name in the first saved receipt** (k481841, k486225, k428738, k430802; k249553, k575617). For k575617 no client had seen the final name; I infer a copy from a forwarded try, as a split began. |
| T6, 8201 | The product's, deliberate | The offline laptop took a keyed Ctrl-Z of a restore, without `run`, `base` or `alone`, with 202. `restoring::toggle` writes it as an undo. api.md's table of keys does not say that this Ctrl-Z counts as one. The judge lets reverts, undos, settlements and restores through, but not this. |
| V1 and O3, 8201 (one event) | The judge's | The laptop answered a version's name with `cut_off` and `pending`. The retry got 409 with `uncertain: true`. The pending write landed at the heal, as T7 promises. matters.py takes that 409 as final, and expects one name. |

tests/promises/PROMISES.md has reworded T5 and T6 to allow copies. By that wording both FAILs are the judge's, and the counts are 115, 34 and 8.

## Failed

A **bold** name is a script in tests/bugs that showed its bug on the release build. Other tests are as known-issues.md names them, and were not run.

| ID | Records | Broken by | Bug or test |
| --- | --- | --- | --- |
| C2 | pass | known bug | A backlog of a million changes takes over 5 s: known_long_backlog.py (not run: needs retract-bench). |
| C4 | pass | known bug | A Word table sent back as plain text can shift values (no test). Retyping a raced word loses a space (`retract-traffic/tests/open.rs`). |
| C5 | pass | known bug | `changed: false` although the word is struck: **word_word_struck_in_two_steps_is_in_no_redline**. |
| R1 | pass | known bug | A reverted word can stay, rarely unreported: `open.rs`, `web/tests/styledCuts.test.ts`. |
| R2 | pass | known bug | **revert_restores_a_sentence_apart_from_a_paragraph_moved_last**, **known_hyphen_keeps_an_original_away**. |
| R3 | pass | known bug | Others' clauses are joined: **revert_after_a_move_of_the_last_clause_joins_two**. Rarely a typed word is lost: `open.rs`. |
| R6 | pass | known bug | A revert by clause can double or lose a moved and reworded line (`a_revert_by_clause_loses_and_doubles_no_line_unasked`), or is refused: **review_clause_revert_asks_needlessly**. |
| R7 | pass | known bug | Runs piled up in one phrase: **known_hyphen_keeps_an_original_away**, the open seeds of `drafting.rs`. |
| R8 | pass | known bug | A word that nobody wrote can show, not always marked: `open.rs`. |
| R10 | pass | known bug | A preview can leave out the change after a stranded copy: `an_undo_says_changed_although_a_stranded_copy_goes_only_after_it`. |
| R11 | pass | known bug | A revert of 100,000 edits holds up typing for up to a second; `places` can take 20 s. review_places_time_grows.py ran and did not show it. |
| R19 | pass | known bug | **revert_of_a_pasted_back_last_paragraph_says_changed**. |
| U2 | pass | known bug | **keys_stranded_copy_outlasts_two_restores**. Rarely an undo is not exact: `open.rs`. |
| T1 | FAIL 1 of 1241 (8202) | record and known bug | Record: one keyed revert is listed twice (below). Known: **keys_stranded_copy_outlasts_two_restores**; a keyed edit repeated after `alone`. |
| T2 | pass | known bug | **upgrade_old_peer_has_no_receipt_for_a_restore**. See also T5 below: a saved receipt's name can change. |
| T4 | pass | known bug | A new client process that repeats an edit which went `alone` makes it twice: `an_edit_that_went_alone_is_made_once_although_it_is_repeated_across_the_cut`. |
| T5 | FAIL 8 of 15683 (8201), FAIL 4 of 13043 (8202) | record | A revert, undo, settlement or restore gets two names (below). By design; in guarantees.md, not in known-issues.md. |
| T6 | FAIL 1 of 53 (8201) | record | A cut-off peer takes the Ctrl-Z of a restore without `alone` (below). By design, as for reverts, undos, settlements and restores. |
| T8 | pass | known bug | **upgrade_agents_unsaved_create_gives_two_documents**. |
| M1 | pass | known bug | **word_revert_of_a_move_leaves_a_new_last_subclause**, the open seeds of `paragraphs.rs`, `web/tests/twoTabs.test.ts`. |
| Y2 | pass | known bug | Above 64 servers, or with a home on 0.5.0, `in_touch` can be said while saved work is lacking (no test). |
| Y6 | pass | known bug | A laptop is awaited in vain: `no_laptop_is_awaited_that_worked_on_while_two_servers_were_off`. Also the false alarm of lost edits, and the emptied twin. |
| F2 | pass | known bug | A side with three of five holders does not save a bare keyed edit: `a_bare_keyed_edit_is_saved_with_two_of_five_holders_dead`. |
| A2 | pass | known bug | A rebuild can open an older backup's copy without a later restriction (no test). |
| A4 | pass | known bug | **known_token_first_shown_near_its_date_escapes**. |
| L5 | pass | known bug | 202 if the laptop restarts during the cut: `an_edit_is_saved_with_one_home_although_its_laptop_started_during_the_cut`. |
| G1 | pass | known bug | **upgrade_old_peer_has_no_receipt_for_a_restore**, **fixes_old_peer_resumes_a_sparing_sweep_and_takes_accepted_work**. |
| X1 | pass | known bug | **service_small_peer_refuses_the_longest_returns**. 0.5.0 served that file; limits.md now states the lower limit. |
| X2 | pass | known bug | **scale_largest_request_holds_its_peer** (0.28 s). |
| E4 | pass | known bug | Only during an upgrade: **fixes_old_peer_resumes_a_sparing_sweep_and_takes_accepted_work**. |
| V3 | pass | known bug | `a_restore_reverses_an_edit_that_raced_a_move_by_copy_and_delete`, **keys_stranded_copy_outlasts_two_restores**. |
| D2 | pass | known bug | **word_export_prints_markdown_marks**. |
| D3 | pass | known bug | **word_word_struck_in_two_steps_is_in_no_redline**, **word_redline_omits_who_deleted_anothers_insertion**. |
| D7 | pass | known bug | A redline that LibreOffice 7.4 has only saved can come back with an untracked run: `tests/check_word.py`. |
| D9 | pass | known bug | **word_clause_moved_to_another_list_keeps_its_old_count**. |
| B5 | not exercised | known bug | Signing out leaves a tab at an unrelated address signed in: `web/tests/known.test.ts`. |

Open bugs that I did not count against a promise: the empty line after a raced revert, the heading's font, words that both sides added (marked), needless refusals of `renumber` and of like words with other signs,
two restylings, pasted CSS numbers, the mark on honest offline work, the sweep's needless questions, column widths, slow edits and reverts, and the waits under overload or a TLS flood. A stricter reader could fail D6, B4 and X4 for them.

## Not exercised

| ID | Records | Tests, not run |
| --- | --- | --- |
| G2 | not exercised | `crates/retract-sync/tests/stories/levels.rs`, `crates/retract/tests/end_to_end/upgrading.rs` |
| G4 | not exercised | `crates/retract-sync/tests/stories/levels.rs`, `crates/retract/tests/end_to_end/upgrading.rs` |
| B1 | not exercised | `web/tests/failures.test.ts`, `web/tests/outbox.test.ts` |
| B2 | not exercised | `web/tests/failures.test.ts`, `web/tests/random.test.ts` |
| B3 | not exercised | `web/tests/clicks.test.ts`, `web/tests/confirming.test.ts` |
| B4 | not exercised | `web/tests/marks.test.ts`, `web/tests/pasting.test.ts` |
| B6 | not exercised | `web/tests/restoring.test.ts` |
| B7 | not exercised | `web/tests/typing.test.ts`, `web/tests/finding.test.ts` |

## Passed

S1, S2, S3, S4, S5, S6, C1, C3, C6, C7, R4, R5, R9, R12, R13, R14, R15, R16, R17, R18, U1, U3, U4, U5, W1, W2, W3, W4, T3, T7, T9, M2, Y1, Y3, Y4, Y5, Y7, Y8, Y9, F1, F3, F4, F5, F6, F7, F8, F9, F10, F11, F12, A1, A3, A5, A6, A7, A8, A9, L1, L2, L3, L4, O1, O2, O3, O4, O5, O6, O7, O8, O9, O10, G3, G5, X3, X4, X5, X6, P1, P2, P3, Q1, Q2, Q3, Q4, Q5, Q6, K1, K2, K3, K4, K5, E1, E2, E3, V1, V2, V4, D1, D4, D5, D6, D8, D10, D11, N1, N2, N3, N4, N5, H1, H2, H3, H4
