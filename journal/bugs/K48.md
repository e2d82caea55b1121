# K48: a revert left two spaces, or a stranded word inside a sentence

- **Found by** the judge of drafting.
- **Cause.** There was a rule for missing spaces, and none for spare ones. A streamed rewrite stood inside the sentence that it had cut.
- **Fix.** `rules/blanks.rs` and a repair, as in [the design](../rows-and-spaces.md). Only the repeated first words stand inside the cut. A space can still be left before a stop, and two after `keep` or two reviews at once.
- **Test.** `retract-traffic/tests/stories.txt` and `review_original_leaves_its_space.py`.
