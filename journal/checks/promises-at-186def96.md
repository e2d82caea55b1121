# The promises at 186def96

The release build, on a shared machine with up to twelve times more work than cores. Of 363 promises, 99 held, 51 are broken and 213 were not exercised.
"Held" means only that no run here broke it. No run lost a write that two machines had stored. No time was judged beyond the checker's own deadlines.

## The records

| Record | Cores | Requests | Faults |
| --- | --- | --: | --- |
| The load of `tests/promises`, seed 88101, and 88102 with `--upgrade rough` from 0.6.0 | 2; 1 | 297,418 | 64. The peers could run 50% and 32% of the time. |
| `ledger.py`, seeds 1, 2, 4, 5 and 6: 18,235 documents, and 10,523 edits in one call | 1, 3, 1, 2, 1 | 148,200 | 101, and 5 sets of backups besides those after drains |
| `laws.py`: the queue and search against each document's own answers, in 80 stories | 1 | 8,261 | 9 cuts, 5 restarts |
| The stories of the record at f89a2b2c, seed 881: 151 of them, with 74 races | 1 | 60,490 | 30 cuts, 3 kills or restarts, a restart of all, a rebuild |
| `shelves.py` and `late_shelves.py`: 1,000 stories, with 10,546 reports compared between a peer that had previewed and one that had not | 1 | 201,894 | None |
| 701 phrases of 24 documents, searched in one and in all | 1 | Not counted | None |
| The queue and search through an upgrade from 0.6.0, the way back, and a second upgrade | 1 | Not counted | 12 restarts |

## The method

`ledger.py` runs four servers as processes. Its clients import documents until the logs turn over into packs, write each word once with a key, retry on any server, accept or revert, and put up walls.
Straight after each save they ask a random server's search or queue. Others follow activity, and read long answers in pages.
Its faults were kills, restarts, pauses, whole and partial cuts, power cuts of one or all, failing, full and hung disks, empty and old disks, damaged and deleted packs, deleted indexes, too few descriptors, other numbers of cores, and drains.
A fault that loses a disk waits for Safe. At the end it reads every document on every server, verifies every folder, and in four runs rebuilt a cluster from backups that were made under load.

## Broken, and new

| ID | How | Script |
| --- | --- | --- |
| T1, T8, I5, S4, A2 | Behind a slow line, a retried copy holds its text twice. A removed user can read later words in it. | `across_retried_copy_holds_its_text_twice.py` |
| A2, F16 | A server that was short of descriptors lets a removed user read and save. Its cause is that of the hung disk. | `operate_server_short_of_descriptors_lets_a_removed_user_in.py` |
| S1, S2 | An edit with a `label` that finds its work done says `saved` of a version on one machine. | `across_idle_edit_calls_unsaved_work_saved.py` |
| I2, I3 | With some lines down, a `whole` search or queue lacks saved work. The ledger met it in 3 of 3,640 searches. | `across_whole_lists_miss_saved_work.py` |
| Y7, I3, I6 | Paging skips a document that is edited between pages. The ledger met it in 7 of 35 readings of searches and activity. | `across_paging_skips_an_edited_document.py` |
| I6, I15 | A follower of activity never hears of an edit from a cut-off server. | `across_activity_misses_an_edit_from_a_cut.py` |
| T8, T1 | One keyed copy makes two documents across a cut. | `across_retried_copy_makes_two_documents.py` |
| T2, I12 | The retry of an edit that changed nothing changes later words. | `across_retry_of_an_idle_edit_changes_later_words.py` |
| T2 | In the trash, the retry of a saved edit gets 409. | `keys_retry_in_the_trash_denies_a_saved_edit.py` |
| I3, I11 | A search misses a phrase with a Word view's signs. | `across_search_misses_words_with_a_views_signs.py` |
| T6, F2 | A cut-off server refuses `all`, even with `run` and `base`. | `across_cut_off_server_refuses_all_at_a_base.py` |

Each script showed its fault at least twice, and passed its control.

## Broken, and known

Of the scripts for bugs that were found at f89a2b2c, 21 about the record and the core were run again, without their controls. All still show their faults.
They break C4, C8, R1, R3, R5–R6, R19–R21, R23, R25, U2, U6, T3, T9, Y6, F4, F12, F18, A1, A6, L7, O15, G1, X17, K2, K6, V3–V4, V6, D3, N9, and some of the above.
The records also had 11 steps with two names (T5), 6 runs that got `run_closed` in the upgrade (G1), one inexact undo (U2) and one hunk with no author (V4). The last two were not reduced.

## Held

S3, S5–S6, C1–C3, C5–C7, R2, R4, R7–R10, R12–R14, R16–R18, R22, R32, U1, U3–U5, W1–W4, W9, M1–M3, Y1–Y5, F1, F3, F5–F6, F9, F11, A4–A5, A8, L1–L2, O1–O4, O7–O8, G2, G5, G8, Z1–Z2, Z5, J1–J2, J4, J6, J8, J12, J17, I1, I4, X1, X3, Q1–Q5, K1, K3–K5, E1–E4, V1–V2, V8, D1–D2, D4–D8, D10–D11

These had only a few checks: W9, O8, G8, Z1, J17.

| In the ledger | Checks |
| --- | --: |
| Saved words and reverts, on every server | 187,972 |
| Saved work in a cluster that was rebuilt from backups under load | 18,595 |
| Reads with `after` | 10,159 |
| The queue at rest | 10,523 |
| Walls at once, at rest and after a rebuild | 824; 3,480; 340 |

## Not exercised

S7–S9, C9–C10, R11, R15, R24, R26–R31, R33, W5–W8, W10, T4, T7, T10–T16, Y8–Y14, F7–F8, F10, F13–F15, F17, F19, A3, A7, A9–A17, L3–L6, L8–L9, O5–O6, O9–O14, G3–G4, G6–G7, G9–G12, Z3–Z4, Z6–Z28, J3, J5, J7, J9–J11, J13–J16, J18–J19, I7–I10, I13–I14, X2, X4–X16, X18, P1–P6, Q6–Q11, E5–E7, V5, V7, V9, D9, D12–D24, N1–N8, N10–N15, H1–H8, B1–B24

Nothing here uses the editor, TLS, sign-in, MCP, the Rust or TypeScript client, overload or a large cluster. The checker's drills were not run.

## Alarms that are not counted

| Alarm | Why |
| --- | --- |
| A server ended when it had no descriptors, in the ledger's seed 3 | `disk.c`, the preloaded disk, aborts then. That run was dropped. Four such faults without the library ended no server. |
| `status` was not Safe 120 s after a new disk, in seed 4 | It was refilling 4,200 documents on a crowded disk, and was Safe soon after. |
| Every outline differed after a rebuild, in the older stories | They rename each document, and an outline now has the title. So their later checks of a rebuilt cluster did not run. |

The ledger's check of activity is lenient: any later listing of the document satisfies it. It passed, and only the script shows that fault.
