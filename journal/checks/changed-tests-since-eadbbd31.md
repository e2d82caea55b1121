# A second reading of the tests that changed since eadbbd31

A model that wrote none of these changes read each, up to 53fa9232. It built nothing. It ran two deleted scripts, and the promise checker's judge on three records.
Reading found no fault in the product, and missed two regressions of 7d151216 that a tester then showed on real servers.

## Easier than their cause needs

| Test | Verdict |
| --- | --- |
| The figures, 10eb23d3 | **Worse runs left the page.** The README's 40,000 edits a second, with 99% of reverts in 65 ms, is one run of three processes on one machine, which it does not say. Nor does it say that 20 ms is a median. speed.md lost an earlier run of that kind (127 ms), and the run at that rate on separate servers (11.5 s, 35,365 failures). It and the known issues no longer say that ten one-core peers miss their target. |
| The known issue of aged clauses, da1f4160 | **Narrowed, with no count beside it.** One story in five had any of the listed faults. The row now gives that share for one kind alone. |
| T5, `copies` in `judge_matters.py` | **Put back.** A step that two peers took may have two IDs, as the guarantees say. But the check of its first receipt was dropped for any step that met any fault, took 0.2 s or had a try without an answer. In three records that was 564 of 793 steps, and 552 of those only ever had one ID. Now only a step with several IDs is excused, and the three records still pass T5. |
| `core_original_glues_a_correction_to_the_next_clause.py` | **Put back.** Its twin types a paragraph, so nothing is renumbered, and it skips `restore` if no place is listed. The script adds a clause, and wants the first text exactly. |
| `cluster_wrong_clock_decides_a_retried_take_back.py` | **Easier, and the case that it left is not listed.** It failed once, and now sleeps 2 s before the later work. Its own bug, a clock that is ten minutes slow, is still tested. But work that begins within a round trip of a take-back can be taken back by the retry on such a server. No page or test says so. |
| `check_words` in `movers.rs` | **New, and wider than its comment.** It excuses reviewed words "where two runs have met", but counts pairs of a word and a run. One run that edits two neighbouring words, or pastes over a line, is excused by itself. Any refused paste excuses its line, whatever the reason, and nothing limits how many are. It should count different runs. |

## Easier, with cause

| Test | Verdict |
| --- | --- |
| The judge of retract-traffic | **Wider in five places**, each [traced to a false alarm](../judge-false-alarms.md). Four have a story. The widest is that a report may lie in any sentence with a word that was ever in one sentence with the missing word. That alone turns `words-under-a-racing-cut-…` from open to passing, with the same text. Only two of the five have a new planted fault. **Counts by this judge cannot be compared with earlier ones.** |
| retract-bench's authors | **They retype** edits whose base a crash took from every replica, as the editor does. Before, that failed the run. They build on their last saved edit, so the loss of a saved one still fails it, and the texts are compared as before. Retyping is not counted or printed. The load's lawyers do not retype. |
| retract-bench's counts | An undo near a lost replica was counted as a revert, and now has its own row. Failures in it still count. "Revert near a lost replica" no longer has the same requests as in earlier figures. |
| A click on a button that writes, `pressing.ts` | **The press is now made of scripted events**, after a real hover. It is made once, and the guard still judges it. A fault between a real press and its release would show only in the few tests that use the mouse or give `click` an option. |
| The browser tests' scripted authors, slow line and `doubt.test.ts` | Authors wait 2 s for a silent peer. The line is as fast as its setting, where it was slower. Two tabs are kept on the server that their story needs. The assertions are the same. |
| `Cluster::start`, in both Rust harnesses | It waits until all peers have answered each other. So those tests no longer create a document in a cluster's first moment. |
| T1 in `judge.py`, T6 | Two copies of a revert may both be listed if only one was `redundant`, which the guarantees allow. The Ctrl-Z of a restore is an undo, so a cut-off peer must now take it. |
| The checker's stories of reviewing | A story gives up at `run_closed` in an upgrade, or at any refusal that is `uncertain`. Both are printed. In one recorded upgrade those were 72 stories and one. |
| `news_is_held_in_proportion_to_the_work_until_strain_takes_over` | Removed with the code that it tested. |

The seeded stories of `movers.rs` also keep clear of a text's last line, where a known bug is. They judge words and lines on one replica, and no spaces or reports. They excuse a choice's words in the stretch or the cut line of its run.

## Promises that got weaker

| Page | Change |
| --- | --- |
| upgrading.md, the changelog | **Any** open run may get `run_closed` during an upgrade, where it was only one that the earlier release had opened. The checker found that, and the product is unchanged. |
| firm.md | What a person who was shut out removes, trashes or copies in a cut-off office stands. That was known, and is now said. |
| Known issues | New rows admit two equally slow clocks, a missed return to a matter, and two faults while a line is cut. Each has a test that is expected to fail. The row of slow reverts no longer says that 099a588 took 1.9 ms. |
| testing.md | The counts for Word files and outlines, with their misses, are now only in the journal. |

## The deleted scripts

All 65 were read beside [what replaced them](../scripts-that-cases-replaced.md).

| What | Verdict |
| --- | --- |
| The 42 that are now in `requests.toml` | **Stricter in what they expect:** the whole text, the number of warnings, and one outcome where a script allowed two. Every variant is there, and just the reverts that could ask before can ask now. They no longer pass through HTTP or a peer. |
| `review_clause_revert_asks_needlessly` | **As strict.** It is still expected to fail, at the first needless question. |
| `sweep_resume_leaves_authors_revert` | **Covered by two stories together.** Its twin checks that the far revert is listed as unsure and then lifted. Another checks that unsure work is not `complete`. |
| `engine_retyped_letter_deletes_sentence` | **Covered in its cause.** The twin has the shorter text of the other script, and retypes every letter. |
| The other 19, apart from the one that is back | **As strict or stricter**, in one process. |

## As strict or stricter

retract-bench's reverts now also wait for clients that have moved, and one row has every revert. Three tests allow no failure of that load, and fail on a starved machine, as they can at eadbbd31.
The checker's disk now loses each directory's names by itself, and its faults include lanes. Waits of the index's threads no longer excuse a slow answer. Two tests keep their ports bound, and one waits for a killed peer to end.
`review_moved_clause_refused_by_its_label.py` allowed no question before either. `./test`, `.ci`, the simulator's judge and the checker of `prose_stays_right…` are unchanged.
