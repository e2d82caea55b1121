# Reviewers who all chose `original` got `exact`

**How it showed.** On each side of a partition, a reviewer took a run back with `original` and another repeated that. After the heal the text was `exact`. The same happened if each side
reverted and then settled with `restore`, or undid its revert and undid that undo.

**Cause.** Every concurrent write of an odd level without an `original` of its own counted as a vote for `exact`. A repeat and an undo store no choices, and a revert went on voting after its own side had overruled it.

**Fix.** `Checkout::outvoter` leaves out those three, for choices written under rules 3. Whether the overruling choice stands goes by levels alone, or the two sides would each wait for the other.
The oracle of the random histories has the same exceptions.

**Tests.** `restoring::the_same_decisions_on_both_sides_of_a_partition_stand_after_it` and `promise_repeats_outvote_original.py`.

**Cost.** A run's choices are looked at once more when an `original` comes or goes.

**A second cause.** A revert of a whole run voted for `exact` also where its own side had chosen `original` in a revert of a part, or the other way round. It is another target, so it is no repeat,
and it cannot store a choice for edits that are taken back already. Now a revert has no vote where an `original` that it saw still stands. One that a decision has released does not stand.
Tests: `review_wider_revert_outvotes_original.py`, and `restoring::votes`, which makes the same random decisions on two replicas. It also reads every version of a dispute in three orders of arrival and after a reload.

**A third cause.** Undoing an earlier revert can bring back a `keep` that a later `original` never ended. Its own side then reads as `original`, but the `keep` beat the other side's.
It took four decisions on each side, in 3 of 6,000 stories. Now a `keep` too has no vote while an `original` stands before or after it on its side, and gets it back when that is undone.
Test: `a_keep_that_an_undo_revived_has_no_vote_while_its_own_side_has_chosen_original`. The random decisions no longer leave out any story. Choices of earlier releases count as they did.

**The third cause was also a mix.** A `keep` beside an `original` can leave some words of each, and now [each ends the other](two-settlements-mix.md). So new histories do not need the exception for a `keep`, and the oracle
has dropped it, as in 099a588. With it taken out of the rule too, 12,000 of the random decisions passed. It stays there only so that stored histories read as they did.
