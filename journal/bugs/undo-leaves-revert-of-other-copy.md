# An undo did nothing where two reviewers had each taken back one copy of a keyed edit

Fixed. A tester of the engine found it.

**How it showed.** A reviewer on each side of a cut took back the copy that they saw. After the heal, an undo said `restored`, and the edit stayed away.

**Cause.** `View::twins` looked for reverts of the very same operations, and only in one run.

**Fix.** It also looks in the runs of the other copies, and compares edits in the form that stands. A revert that holds more is still no twin.

**Tests.** `one_undo_lifts_the_reverts_that_two_reviewers_made_of_a_copy_each`, `an_undo_leaves_the_revert_of_another_copys_run_that_holds_more`.

**Cost.** An undo reads the document's list of copies. No format changes.
