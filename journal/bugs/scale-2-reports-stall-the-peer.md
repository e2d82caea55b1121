# scale-2: reports read dead text, and held the event loop

Also known-11 (check-6), service-15 and service-20.

**Causes.** `weight` guessed a report's cost, and sweeps did not ask it. The search for formed words read all hidden text around each token. A survey's window was meant to leave dead text out, but
kept it wherever a later edit had covered it, and kept every old soft space. A line without spaces was judged value by value, and again for each of its sentences.

**Fix.**

- `review/meter.rs` counts the steps of a review. On the loop it has 400,000, and then ends early and is done again on a copy (`Handle::review`). That holds for previews, receipts, reports, redlines,
  places, settlements and sweeps. `weight` stays only to send the plainly large ones there at once, since supposing a revert is not counted. On a copy, a review ends when its caller has gone.
- Windows leave out dead text also if it is covered, and all but one idle soft space in a row. A token is read with its dead text only if a race or an earlier revert touched it.
- A long token is judged once, and only near its edits.

**Left.** Dead text is still passed by fragment. A revert *with choices* works them out on the loop.

**Tests.** In `reporting`: `a_report_reads_no_text_that_was_dead_before_its_run`, `a_long_line_without_spaces_is_judged_once` and `a_review_that_runs_out_of_steps_ends_soon_and_leaves_the_document_as_it_was`.
Scripts: `scale_revert_reads_older_history.py`, `known_report_stalls_peer.py`, `service_long_word_hangs_peer.py` and `service_sweep_reports_on_the_loop.py`.

**Cost.** A counter in each walk of the graph and each reading. A report that runs out of steps wastes those few milliseconds, and pays for a copy.

**Second try.** The four scripts pass on a release build. Giving up previews, redlines, places and plans at budgets a sixteenth apart, in tangled stories with moves, caused no panic and changed no later
result (`restoring::a_review_that_is_given_up_at_any_step_changes_nothing_in_tangled_stories`).
Choosing `original` at 20,000 passages held the loop for 1.3 s. Choices are now tried within a review's steps first, and past those the revert is made on a copy and taken over, as a settlement is
(`review_choices_on_the_loop.py`). Small choices are therefore worked out twice. Those of a revert by author are still worked out on the loop.
