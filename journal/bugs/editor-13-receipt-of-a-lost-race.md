# editor-13 and editor-17, on the peer: the loser of a race was not told

Open. Two of the three cases are fixed.

**How it showed.** Of two different choices made within moments, the second found the run taken back, decided nothing, and had an empty `outvoted`.
A `restore` that lost to a concurrent `keep` got the same receipt as one that stood. `remove` against `keep` gave a text that neither chose.

**Cause.** `outvoted` listed only choices that a revert had stored, and a late one stores none. A settlement's reply had no such field. A removal
is not marked as a choice, so nothing outvotes it.

**Fix.** The reply to a late revert compares the request's choices with those that stand (`Document::overtaken`). A settlement's reply has `outvoted`.

**Tests.** `a_choice_that_comes_too_late_is_told_which_one_stands`, `a_settlement_that_lost_a_race_says_so`.

**Still open.** `remove` and a concurrent `keep` of one place both apply: `service_remove_races_keep.py`. Marking a removal as `original` would make it
yield, but also to a repeated revert, and would count the passage's other places as settled. That was read in the code, and not tried.

**Cost.** A late revert with choices, or of a run that has some, works out the run's redline.
