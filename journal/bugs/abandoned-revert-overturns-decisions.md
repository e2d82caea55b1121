# The abandoned first copy of a revert overturned saved decisions

Fixed, but for some marks. A tester of the clients found it.

**How it showed.** `retract revert` got 202 from a server that was cut off, sent the same key to a healthy one, and printed that saved receipt. At the heal the first copy outvoted a colleague's earlier `original`
or `restore`, or its `keep` brought the agent's words back. The undo of an author's revert lifted a colleague's revert that only the first copy had named.

**Cause.** Both copies stayed in force, and the first was concurrent with all that the retry had seen.

**Fix.** The rule from changes to text stays as it was. `retries/reverts.rs` has what servers write, and what an undo leaves out.

| The first copy | Now |
| --- | --- |
| Chose, or released a choice | That is withdrawn by `Restates`. A `Release` would end the retry's like choice too. |
| Votes `exact` against an `original` that the retry saw | An empty `original` is written on that copy alone, which by the rule ends its vote. It is then withdrawn, so that no report shows it. |
| Named a run that the retry found taken back | That level is no part of its undo or its report, and makes no twin of the colleague's revert |

Writing the outvoted choice again would not do: nothing could make the repeat go with an undo of its settlement.

**Tests.** `retried::an_abandoned_copy_of_a_revert_changes_nothing` compares random reviews with and without the first copy. Of 4,000, 590 differed at the heal before, and none does now.
Also `replicas_agree_whatever_each_side_decides_around_its_copy` and `user_abandoned_revert_overturns_decisions.py`.

**Failed try.** Withdrawing only the choices left 25, of which 3 had been right: the copy's release of a `keep` stayed.

**Still open, in `retried::open`.** If a colleague took back a correction before the retry, their revert still races the first copy, and its report marks that place after the heal. The text is right.
That was so in 4 of 600 histories of the tester's fuzzer, where 10 had differed before. Listing the retry's marks in place of the first copy's changed nothing, since these are the colleague's.

**Left.** No change says whether it was saved, so the retry is the copy that knew more, or else the later by the clocks. A level cannot be withdrawn, so a run that only the first copy took back stays so until an undo.
A first copy whose retry was refused has no twin, and races as any decision does. A laptop shows the old outcome until a server has written.

**Cost.** Up to three small changes for such a pair, and key look-ups in an undo or a report of a document with copies. No format changes.

## What that fix broke or missed

A tester of the core found the first three. The last came from comparing stories with and without their first copies.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The undo of a take-back or sweep left a run reverted, or did nothing. 099a588 was right. | An earlier revert was undone on the healthy side and still stood on the cut-off one. The first copy "left the run" to it, so the saved retry's level was dropped. | A revert that saw any copy of another has heard of it |
| A reviewer's take-back that was undone and redone flipped at the heal | The late undo of the stranded lift was never undone in turn, since that seemed to overrule the revert which it had put back | Undoing the undo of a lift overrules nobody |
| An undo lifted a colleague's earlier revert of the same edits | It raced that revert's first copy, although it had seen the retry | `levels_race` looks at copies in both directions |
| A run stayed reverted after all who held it were taken back or undone | The first copy's level was left to a cancelled revert, and no lift named it | A cancelled revert is no holder, and lifts name every level written |

**Tests.** `companions/tests.rs` in `retract-sync`, and `user_undo_of_a_retried_take_back_leaves_a_run.py`.

**Measured.** 60,000 random stories of reverts, take-backs and undos, a quarter with the cut-off clock ahead. 539 differed from the story without first copies, and 297 do now. With `is_left_to_others` off, as in 099a588, 611 differed,
and none of the others differs now. Five stories that the first fix got right are wrong again. Each takes back a reviewer, and has three or more undos and take-backs besides.
Most of the rest are [these](abandoned-take-back-lifts-a-revert.md).

**Failed tries.** Exempting the copy that `retry_among` picks made 3 of 10,000 worse, where the cut-off clock was ahead. Letting the undo of any lift pass `overrules` made 1 of 60,000 worse.
