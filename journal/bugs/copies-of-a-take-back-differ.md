# The copies of a keyed take-back differed

Found by a tester of the cluster (cluster-1), and its second half by reading. Both came with [reverts that need no quorum](../reverts-need-no-quorum.md).

**How it showed.** A saved revert of an author was retried on a cut-off server, and took the work that the author had done there since. In the other order, a stranded first try that alone held a run outvoted a colleague's `original`.

**Cause.** `{author}` selects by what its peer holds, so its copies are not equal, and their union stood.

**Fix.** `Handle::guard_selection`. A try with `resent` gets 503 and `uncertain` while the silent holders may have saved an earlier one. One dead machine never causes that.
A peer that reaches no other machine writes the attribute `lone/KEY` before its copy. A server cancels such a copy if it sways a choice, or alone holds a run that began after another copy.
That covers a repeat from a new process, which cannot say `resent`, and an offline laptop, which is never refused.

**Test.** `cluster_retried_take_back_takes_later_work.py`, now with eight cases.

**Cost.** A retry after a lost answer waits while two machines are silent, as in 0.5.0. One small change more on a peer that is cut off. Released peers ignore the attribute.

**Tried in vain.** Cancelling every lone copy that holds more needs no clocks, but brings back a run that the author began before the call.

**What the first fix broke,** as its tester found. It cancelled any later lone copy that held more, so a laptop's older run came back (`cluster_laptops_take_back_is_cancelled.py`).
It gave the receipt of a try that had selected nothing while a lone copy stood (`cluster_take_backs_receipt_says_nothing_was_taken.py`). And it compared two machines' clocks.
A peer whose clock is off now notes that as `slow/KEY` (`cluster_wrong_clock_decides_a_retried_take_back.py`).

**Without `resent`,** two sides that could both save, or neither, still gave the union. Refusing there would refuse every first try too. Now a peer notes `apart/KEY` whenever the silent holders,
or one with a silent laptop, may have saved a try. The first try that may have been saved leads (`step_copies.rs`), and every peer gives its receipt. A noted copy that holds later work is cancelled.
What it alone held of earlier work is taken back anew, with its choices, as one more copy. `keys_repeated_take_back_takes_later_work.py` has ten cases, of which eight failed.

| Not chosen | Why |
| --- | --- |
| The first try always leads | After a plain crash the retry's receipt is the only one, and would become untrue |
| An even level on the later run alone | It would lift a colleague's revert of that run which the writing server lacks |
| A level that counts for one target only | Released peers would show another text |

The first build lost a `keep`: the new copy ended the cancelled one's choices, and those of copies count as one.

**Left.** Which try came first goes by the cluster's time. A peer that was started in the cut with a wrong clock cannot know that.
