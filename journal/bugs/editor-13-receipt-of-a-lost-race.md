# editor-13 and editor-17, on the peer: the loser of a race was not told

**How it showed.** Of two different choices made within moments, the second found the run taken back, decided nothing, and had an empty `outvoted`.
A `restore` that lost to a concurrent `keep` got the same receipt as one that stood. `remove` against `keep` gave a text that neither chose.

**Cause.** `outvoted` listed only choices that a revert had stored, and a late one stores none. A settlement's reply had no such field. A removal
is not marked as a choice, so nothing outvotes it.

**Fix.** The reply to a late revert compares the request's choices with those that stand (`Document::overtaken`). A settlement's reply has `outvoted`.

**Tests.** `a_choice_that_comes_too_late_is_told_which_one_stands`, `a_settlement_that_lost_a_race_says_so`.

**`remove` against `keep`.** A removal is now marked as `original` is, so it yields to a concurrent `keep` and its author is told. The rule knows it by its settlement's action, and does not let it yield
to a repeated revert. Reports do not count it as `original`. An effect of its own was the first idea, but all tags up to 31 are taken. Stored removals have no such mark, and read as they did.
Tests: `restoring::remove_yields_to_a_concurrent_keep_and_not_to_a_concurrent_revert` and `service_remove_races_keep.py`.

**Cost.** A late revert with choices, or of a run that has some, works out the run's redline.
