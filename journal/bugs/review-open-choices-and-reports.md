# Faults in choices, settling and reports

This list had seven faults. Six are fixed, and each has its story in the file of its bug: user-4, revert-2, editor-12 and service-13.

| Still open | Cause | Test |
| --- | --- | --- |
| The time of `places` is reverts times later history (scale-1) | Nothing is kept between calls. | `review_places_time_grows.py` |
| In seed 7449 `restore` parts a word in which a letter raced a deletion | Not traced. | `restoring::restore_parts_no_word_in_which_a_letter_raced_a_deletion` |
| In seed 5607 the outcome of `keep` leaves out a sentence | Not traced. It needs a move, and typing that raced a deletion. | `restoring::the_outcome_of_keep_is_true_where_typing_raced_a_deletion_and_the_sentence_moved` |

**Outcomes of `keep` that showed text which goes.** The guess was that a lens does not know all the heirs of the kept edits. It was wrong: a copy of the checkout that supposed the same plan agreed with the lens on every operation.
The window was too short. `keep` also hides lines that came back through covers which the edits inherit, lines after the edits, and lines that a standing `original` brought back. A zone now takes in all three, up to 2,048 characters away.
Tests: `an_outcome_is_true_where_later_runs_cut_the_passage_and_one_is_taken_back` and `an_outcome_holds_the_later_lines_that_keep_would_change`.
