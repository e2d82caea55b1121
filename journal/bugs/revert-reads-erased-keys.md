# A revert reads every erased key around its edits

Open. Measuring what the fixes cost found it: a 2,000-edit revert in recorded typing takes 35 to 60 ms, against 1.9 ms at 099a588.

**Cause.** A revert judges its own result before it is written. `Calm::disturbed` passes each erased key in the words around each edit, to see that nothing there has changed since. That is half of the time.
The rest supposes the revert and reads the words at which the run had released older claims. The time follows the hidden text near the edits, and not the size of the history.

**Tried.** Judging a whole older chain at once rarely applied, since the run itself releases some claim in most of them. A list of each chain's operations that have a condition or a release saved a sixth of the time and took more steps. Neither was kept.
Finding only the outer edge of the words at each end of a stretch was kept: it took the revert of the long recording from about 160 ms to 110, with the same change.

**Test.** `a_revert_does_not_look_up_each_key_that_was_erased_between_its_words`, which is expected to fail.
