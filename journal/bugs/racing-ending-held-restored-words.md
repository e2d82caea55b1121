# An ending that had raced a run kept that run from returning

Found by the judge of generated drafting. A lawyer added `ed` to a word that an agent was overwriting. After the revert she changed the next word, and the undo then changed nothing.

**Cause.** Her later edit took her earlier claim for a change of the restored words, and held them all.

**Fix.** An edit that had not heard of a run has not changed what its revert brought back (`Site::was_known_to`).

**Test.** `B-fresh-lost-word-after-a-race-and-an-undo`. **Cost.** One look-up for each such claim at a reverted site.
