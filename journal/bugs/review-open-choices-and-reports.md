# Faults in choices, settling and reports

This list had seven faults. Six are fixed, and each has its story in the file of its bug: user-4, revert-2, editor-12 and service-13.

| Still open | Cause | Test |
| --- | --- | --- |
| The time of `places` is reverts times later history (scale-1) | Nothing is kept between calls. | `review_places_time_grows.py` |
| With `TANGLES=8000`, 11 stories fail the test of outcomes, and 2 to 4 each of those after later edits and moves | Most are the outcome of `keep`, which shows text that stays hidden. A guess is that a lens does not know all the heirs that come into effect with the kept edits. In seed 7449 `restore` parts a word. Neither was tried. | `restoring::an_outcome_is_true_where_later_runs_cut_the_passage_and_one_is_taken_back` |
