# Two authors who made the same revert shielded it from each other's sweeps

Found by the author of [the fix for sweeps' lifts](sweep-misses-steps.md), and confirmed on a real peer.

**How it showed.** Two agents each took back one run of a lawyer. Each was then taken back as an author, and the run stayed away.

**Cause.** A lift left a target that another's step holds. The first request thus wrote nothing about that revert, and the second could not tell that its other holder was taken back.

**Fix.** The first request writes a *waiver* (`waivers.rs`): an undo with the step's level minus one. The greatest level counts, so no text changes, and no replicated rule or format does.
Later lifts pass over a waived step. The undo of a waiver writes the step's level again, above any lifts of the other authors but not above a plain undo.
Redoing a take-back waives too if another author holds the level by then. Before, it lifted that author's revert.

**Not built.** An undo with no levels: listings, the rights of agents and a sweep's progress all find an undo by its levels. Lifting a shared revert at once would overrule an honest reviewer.

**Tests.** `a_revert_that_several_authors_made_stands_until_each_is_taken_back`, `review_two_swept_authors_keep_a_shared_revert.py` and `review_racing_sweeps_keep_a_shared_revert.py`.

**Cost.** `lifts` and History now list an undo that changed no text. Two take-backs that do not see each other both waive, so the revert stands until one is repeated or resumed.
An agent that took itself back may not undo that while a person's revert shares the level. Shared undos of a settlement are not waived.
