# Two reverts at once left two spaces side by side

**Found by** the judge of generated drafting. Two runs each have a word between two spaces, and two reviewers each take one back at once.
Neither revert saw a doubled space, so neither repaired it.

**Fix:** at a place that others have touched, a revert or an undo reads the text as if each of the latest four other runs there were taken back too.
It writes the repair for that state, which acts only while that run stands taken back (`review/repairs/blanks.rs`). A racing revert of a passage is not foreseen.

**Tests:** the stories with `try reviewers` in `retract-traffic/tests/stories.txt`. **Cost:** up to four more readings of such a place.

**Still open:** seed 2 of `drafting.rs`, where an undo that changes no text races a revert. Freeing the repair from edits whose text two runs hide did not help.
