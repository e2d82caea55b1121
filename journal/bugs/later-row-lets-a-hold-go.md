# A later key let a hold go

**Found by** the judge of drafting, in generated stories.

**It showed** as an original that came back only if its overwriter had later typed and erased a letter nearby.

**Cause.** Each key judges the sites beside it anew, and found no reason for the hold once others had deleted the words there.

**Fix.** A later row leaves a hold alone if someone else has deleted there since, or a review has turned an edit.

**Test.** `a-later-row-*`, `a-slip-after-a-revert-*` and `an-erased-slip-is-no-cut`, in `crates/retract-traffic/tests/stories/passing`.

**Cost.** One more pass over the parts of a site, if the run has an older hold there. [passing-claims.md](../passing-claims.md) has the options.
