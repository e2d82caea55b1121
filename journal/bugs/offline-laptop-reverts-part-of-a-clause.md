# An offline laptop took back part of a clause

**Found by** the developer of [the rule for saved work](../all-saved-work.md), by reading.

**How it showed.** A run began on a laptop, and went on at a server after the laptop had lost touch. A revert by clause on the laptop got 202, and left the later edits.

**Cause.** The laptop trusted any run whose latest known edit it had made.

**Fix.** It trusts only a run that it has signed since it last had a link, or whose close it has checked. For any other the answer cannot be known, so it refuses.

**Test.** The simulator's `all_saved::but_not_of_its_own_run_that_can_have_gone_on_at_a_server`.

**Cost.** The run that was open when the laptop went offline can be taken back only whole or by passages until it is back. So can its offline runs after a restart.
