# Two authors who made the same revert shield it from each other's sweeps

Open. Found by the author of [the fix for sweeps' lifts](sweep-misses-steps.md), and confirmed on a real peer.

**How it shows.** Two agents each take back one run of a lawyer. Each is then taken back as an author, and the run stays away. One undo of either revert brings it back.

**Cause.** A lift leaves a target that another's step holds. The first request thus writes nothing about that revert, and the second cannot tell that its other holder was taken back.

**Not built.** The first request would have to store a mark, also where it has nothing else to write. An undo with no levels could be that, but listings, `lifts`, the rights of agents and a sweep's progress all read an undo by its levels,
and undoing it would have to take the run back again. Lifting a shared revert at once would overrule an honest reviewer.

**Test.** `review_two_swept_authors_keep_a_shared_revert.py`.
