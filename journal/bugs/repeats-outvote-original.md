# Reviewers who all chose `original` got `exact`

**How it showed.** On each side of a partition, a reviewer took a run back with `original` and another repeated that. After the heal the text was `exact`. The same happened if each side
reverted and then settled with `restore`, or undid its revert and undid that undo.

**Cause.** Every concurrent write of an odd level without an `original` of its own counted as a vote for `exact`. A repeat and an undo store no choices, and a revert went on voting after its own side had overruled it.

**Fix.** `Checkout::outvoter` leaves out those three, for choices written under rules 3. Whether the overruling choice stands goes by levels alone, or the two sides would each wait for the other.
The oracle of the random histories has the same exceptions.

**Tests.** `restoring::the_same_decisions_on_both_sides_of_a_partition_stand_after_it` and `promise_repeats_outvote_original.py`.

**Cost.** A run's choices are looked at once more when an `original` comes or goes.

**Still open.** A revert of a whole run votes for `exact` also where its own side had chosen `original` in a revert of a part. It is another target, so it is no repeat.
That was the one case left of 1,380 in which both sides did the same, and was not tried: `review_wider_revert_outvotes_original.py`.
