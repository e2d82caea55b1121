# Two authors who made the same revert shield it from each other's sweeps

Open. Found by the author of [the fix for sweeps' lifts](sweep-misses-steps.md), and confirmed on a real peer.

**How it shows.** Two agents each take back one run of a lawyer. Each is then taken back as an author, and the run stays away. One undo of either revert brings it back.

**Cause.** A lift leaves a target that another's step holds. The first request thus writes nothing about that revert, and the second cannot tell that its other holder was taken back.

**Tried, and undone** (27212e00). The first request wrote a *waiver*: an undo with the step's level minus one, which changes no text, and later lifts passed over a waived step.
That mended this story. But a tester of the fix found that it removed a lawyer's edit which was showing, if both agents had also undone their reverts: the waiver voided the undo and not the
revert below it (`review_two_swept_authors_remove_an_edit.py`). A line of 1,400 undos of a waiver also held the peer for 2 s. Removing a showing edit is worse than leaving a revert, and waivers
would have been stored for good.

**The same root is wider.** That tester played all 258 stories of two to four reverts and undos of one run by two authors, and then took back both. The edit was missing in 131, and in 101 with waivers.
An author's lower steps go on counting after they are taken back. The next try should void all of an author's steps on a target, and be judged by those 258 stories.

**Ruled out.** An undo with no levels: listings, the rights of agents and a sweep's progress all find an undo by its levels. Lifting a shared revert at once would overrule an honest reviewer.

**Tests.** `review_two_swept_authors_keep_a_shared_revert.py`, `review_swept_authors_earlier_steps_count.py`.
