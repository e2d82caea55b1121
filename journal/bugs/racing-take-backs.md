# Two take-backs that race leave the revert that their authors share

Open. It is what remains of [a wider fault](two-authors-shield-a-revert.md), and the author of that fix found it.

**Cause.** Each take-back cancels its author's step, and sees that the other author's still holds the run. Neither writes a level, and nothing is written when they meet.

**No fix was tried.** A peer would have to write the lift when the two meet. Repeating either take-back, or resuming either sweep, writes it.

**Test.** `two_take_backs_that_race_lift_a_revert_that_their_authors_share`.
