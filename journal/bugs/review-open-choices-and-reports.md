# Faults in choices, settling and reports

This list had seven faults. Six are fixed, and each has its story in the file of its bug: user-4, revert-2, editor-12 and service-13.

| Still open | Cause | Test |
| --- | --- | --- |
| The time of `places` is reverts times later history (scale-1) | Nothing is kept between calls. | `review_places_time_grows.py` |
| In seed 7449 `restore` parts a word in which a letter raced a deletion | Not traced. | `restoring::restore_parts_no_word_in_which_a_letter_raced_a_deletion` |

**Outcomes of `keep` that showed text which goes.** The guess was that a lens does not know all the heirs of the kept edits. It was wrong: a copy of the checkout that supposed the same plan agreed with the lens on every operation.
The window was too short. `keep` also hides lines that came back through covers which the edits inherit, lines after the edits, and lines that a standing `original` brought back. A zone now takes in all three, up to 2,048 characters away.
Tests: `an_outcome_is_true_where_later_runs_cut_the_passage_and_one_is_taken_back` and `an_outcome_holds_the_later_lines_that_keep_would_change`.

**Seed 5607: the outcome of `keep` left out a sentence.** The race was beside the point. The revert had left someone else's move skipped, and `keep` made it apply again. That move also took the line end after the spot,
and an outcome was read between the spot's two neighbours. A spot now reaches over the moves that `keep` turns, up to 4,096 characters further.
Test: `the_outcome_of_keep_is_true_where_typing_raced_a_deletion_and_the_sentence_moved`.
