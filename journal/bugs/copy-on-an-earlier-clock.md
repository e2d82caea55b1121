# A server stepped aside for a copy of its own folder

Found by the checker of the promises, in simulator seed 2614052570 at b563be2b. It breaks O5.

**How it showed.** A draining server never handed on its last copy. Its clock had been set back since its start, and a copy of its folder then ran for 180 ms on that clock.
The server stepped aside 32 ms after the copy was thrown away, when the operator had stopped looking for twins. One that has stepped aside keeps its documents until it is restarted.

**Cause.** Only the clocks said which of two lives was the later. The drain played no part.

**Fix.** A process knows the life that its folder had stored, which is the earlier one whatever the clocks say. It never names that life as its rival, and steps aside when that life names it.

**Tests.** `a_drained_server_that_had_a_twin_hands_on_its_last_copy` is now a story, beside `a_copy_is_the_later_one_whatever_its_clock_says`. Both fail without the fix.

**Not chosen.** Dating each life after the stored one. One start with a clock years ahead would then let any old copy oust the server for years. Nor does a twin come back when the other falls
silent, since a stale copy would take over at each restart of the original.

**Cost.** A field in the claim that two processes of one identity exchange. A copy that was made before the server's present start still goes by the clocks.
