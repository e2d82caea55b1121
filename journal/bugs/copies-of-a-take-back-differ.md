# The copies of a keyed take-back differed

Found by a tester of the cluster (cluster-1), and its second half by reading. Both came with [reverts that need no quorum](../reverts-need-no-quorum.md).

**How it showed.** A saved revert of an author was retried on a cut-off server, and took the work that the author had done there since. In the other order, a stranded first try that alone held a run outvoted a colleague's `original`.

**Cause.** `{author}` selects by what its peer holds, so its copies are not equal, and their union stood.

**Fix.** `Handle::guard_selection`. A try with `resent` gets 503 and `uncertain` while the silent holders may have saved an earlier one. One dead machine never causes that.
A peer that reaches no other machine writes the attribute `lone/KEY` before its copy. Such a copy is never the one whose receipt counts, and a server cancels it if it sways a choice, or came later and holds more.
That covers a repeat from a new process, which cannot say `resent`, and an offline laptop, which is never refused.

**Test.** `cluster_retried_take_back_takes_later_work.py`, now with eight cases.

**Cost.** A retry after a lost answer waits while two machines are silent, as in 0.5.0. One small change more on a peer that is cut off. Released peers ignore the attribute.

**Tried in vain.** Cancelling every lone copy that holds more needs no clocks, but brings back a run that the author began before the call.

**Left.** Without `resent`, two sides that can both save each give a saved receipt, and both hold. Refusing there would refuse every first try too.
