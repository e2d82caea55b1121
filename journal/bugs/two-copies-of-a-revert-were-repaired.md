# Two copies of one revert gave another text than one

Found by the judge of generated drafting: `titlewithin` after one revert, and `title within` after the same on two peers.

**Cause.** A server took the copies for a race, and judged more places than either had.

**Fix.** It skips a step that turns the same edits the same way (`View::is_copy`).

**Test.** `A-two-copies-of-one-revert-differ-from-one`. **Cost.** Servers do less.
