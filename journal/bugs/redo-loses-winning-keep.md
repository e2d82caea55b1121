# An undo of an undo lost the `keep` that had won

A tester of the core found it. Two reviewers revert one run at once, one by its ID and one by a span, and `keep` beats `original`. An undo lifts both reverts. The undo of that raised only the
target that its line had begun with, so the losing `original` stood alone and deleted a lawyer's figure.

**Fix.** An undo flips every level that the undone undo wrote (`levels_with_twins`).

**Tests.** `review_redo_loses_winning_keep.py`, and `an_undo_of_an_undo_takes_back_both_reverts_that_named_one_run_in_two_ways`.

**Cost.** None. Stored undos keep their levels.

The tester also saw once, with no script, that a revert of all passages is no twin of a concurrent revert by ID if the run had inserted a sentence and deleted it again. That was not looked into.
