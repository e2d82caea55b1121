# Taking back an author, undoing that and redoing it lifted another reviewer's revert

Found by a tester of the core, at 826179d.

**How it showed.** Cy took a run back by span and Dee by its ID. Taking back Dee left Cy's revert, but after an undo and an undo of that the run was back.

**Cause.** An undo lifts the reverts that name the same edits in another way. Only the lift itself spared them, and the later undos of its line looked for them afresh.

**Fix.** An undo in the line of a lift leaves those that it found standing.

**Test.** `review_redo_of_lift_takes_others_revert.py`.
