# A saved edit was withdrawn for its stranded first copy

Fixed, but for the case at the end. A tester of the core found it. Release 099a588 had it too.

**How it showed.** A keyed quote got 202 on a server that was cut off. On the healthy side a lawyer deleted that sentence and wrote the quoted words elsewhere. The retry changed those, and was saved.
At the heal it was withdrawn, and the first copy's `60` stood alone where the sentence had been.

**Cause.** Copies were taken to be interchangeable. In one named run their times are equal, so the lesser name stood.

**Fix.** A copy yields if it edits a place that another copy's writer had seen deleted, reverted or undone, and that the other copy does not edit. That ranks before being built on, since a correction
is written again on the copy that stands. Of equals in one run, the later in Lamport time stands. Both hold only for runs of rules 3, so stored pairs stay as they were resolved.

Lamport time alone would not do: typing on the cut-off side makes the stranded copy the later one.

**Tests.** `retried::a_retry_that_found_its_quote_elsewhere_stands` (48 stories), `of_copies_in_one_run_the_one_that_had_seen_more_stands`, `replica_saved_retry_yields_to_stranded_copy.py`.

**Three more ways**, found by a tester of the core. Release 099a588 had each, by chance of names.

| How the saved retry was lost | Cause and fix | Tests, in `retried` and on real peers |
| --- | --- | --- |
| The first place went by an undo or a redo of its deletion | Only deletions, reverts and Ctrl-Z counted as taking a place away. Now these do too. | `a_retry_stands_whose_first_place_went_by_an_undo_or_a_redo`, `replica_saved_retry_yields_after_an_undo.py` |
| The first copy of a redo had nothing to redo, and opened a later run than the retry joined | A redo now yields to one that ends a Ctrl-Z which it had not seen. | `a_redo_stands_although_its_first_copy_had_nothing_to_redo`, `replica_saved_redo_yields_to_an_idle_copy.py` |
| The first copy joined a run that had been taken back on the healthy side | The revert was tied to the retry. Such a copy now yields, and no tie binds a copy that had seen the revert. | `a_retry_stands_although_its_first_copy_joined_a_run_that_had_been_taken_back`, `replica_saved_edit_goes_with_a_reverted_run.py` |

Not chosen: letting any copy that changes nothing yield. A retry changes nothing if someone else has made that change, and the first copy would then double it.

**Still open, in `retried::open`.** No change says whether it was saved. If a quote lands elsewhere while its first place still stands, and the cut-off side was the busier or corrected its copy, the stranded copy stands.
By the code, so it does if it opened a later run than the retry joined: an edit has no time but its run's. And where a request has several edits, each copy can have lost a place, and neither yields.

**Cost.** For copies at different places, a pass over what only one of them had seen. No format changes.
