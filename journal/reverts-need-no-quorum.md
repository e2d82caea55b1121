# Reverts need no quorum

## The problem

Every client sends a key, and [each key was agreed](one-key-one-change.md) among nearly all holders. So a revert, which is what a reviewer needs most in trouble, was refused where a keystroke was saved:
in 4 to 6 of 8 documents in core-3 and core-8. A revert that was refused on one side could also land from the other (known-8).

## Options

| Option | Why not |
| --- | --- |
| Mend the quorum, and keep reverts in it | Two failures or a tie would still stop them |
| Agree where possible, and else write at once, as sweeps did | It needs all the rules for copies too, and waits 3 s first |
| Let the engine count only one copy | Released peers would show another text for the same changes |
| **Write at once, and let an undo cancel the other copies** | Chosen |

Levels merge by their maximum, so two copies give the text of one. They differ once one is undone: the other may be a settlement, name more runs, or have a higher level.
So an undo cancels the copies that it holds. A server cancels one that arrives later, in the name of that undo, unless it has been undone itself or can make no difference.
Cancelling lifts no colleague's equal revert. A redo brings back the copies that its undo had seen.

That missed choices, which `user_abandoned_revert_overturns_decisions.py` showed. A stranded copy races a colleague's `original` that its retry had seen, and outvotes it.
So a server cancels an earlier copy that holds nothing by itself, if it races a choice or has one. It does so in the name of the latest. A copy that alone holds some run stays, and can still outvote.

Both copies are listed, since either name may be on a saved receipt. We first let a retry get whichever copy its peer had first. That changed with a restart, so every peer now gives the latest.

Comments and acceptances stay agreed, since a released peer would show both copies of a comment. Where they get copies all the same, the latest shows, with the replies and flags of all,
and a write that has seen one copy has seen each.

## What it costs

A keyed revert takes one commit in place of two, and one round trip from any peer. The pairs that had made one round trip possible among more than three holders are gone,
so a bare keyed edit there waits for three messages in place of two. Until a server has both, a laptop may show a late copy in force.
