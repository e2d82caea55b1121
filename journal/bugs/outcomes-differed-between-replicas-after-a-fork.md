# A spot's outcomes differed between replicas after a run had forked

**Found by** CI.

**Showed.** Two replicas with the same changes gave different `Spot.outcomes`: another text, or one action more.

**Cause.** Where a forked run is cut into chains depends on which branch arrived first. Two steps of the check for whole
words read those cuts. `is_plainly_written` followed a row only to the end of its chain, and `was_being_typed` took an
erasure for the typist's own only if it was in the letter's chain.

**Fix.** Both go by the run. `History::row_after` follows a row into any chain, and stops where several go on. The two
were changed together, so it is not known which seed needed which.

**Test.** `random_histories_follow_the_rule_*`, seeds 3, 34 and 41.
