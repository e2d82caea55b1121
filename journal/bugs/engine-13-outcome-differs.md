# engine-13: settling gave another text than the spot showed

A test of seeded tangled stories failed 458 times in 1,000 stories. Most were the loose space below.

**Causes.**

- `keep` was read through a lens that dropped all choices of the run, and knew no cover that the kept edits inherit.
- `restore` was planned and read as if no choice stood.
- A kept edit also hides what has come back inside it since, which can lie beyond the spot.
- A reading put a soft space between two letters of one fragment, where none ever shows.

**Fix.** An outcome is read from the plan's own decisions: `keep` through `When::Decided`, and `remove` and `restore` on top of what stands. A scope knows the covers that it inherits.
A spot grows over all that an outcome changes. Writing each plan on a copy would be exact by construction, but costs a copy of the document for each spot and action.

**Failed try.** At first that lens went by levels, which a preview does not raise, so a previewed spot grew over its neighbours. `a_preview_has_the_spots_and_outcomes_of_its_revert_in_tangled_stories` shows it.

**Left.** `remove` also deletes one space beside the spot that would be doubled or loose, as the docs say, and the outcome cannot show that. Growing the spot over it was tried: every spot of one
word then begins with a space. The test allows that one space and nothing else.

**Tests.** `restoring::each_outcome_of_a_spot_is_what_settling_it_gives_in_tangled_stories` and `engine_settle_differs_from_outcome.py`.

**Second try.** Outcomes were true in 266 settlements on real contracts, and in tangled stories with moves and with edits after the revert, but for the loose space.
That showed in 15 of the 266, and is open: `review_remove_drops_unshown_space.py`.
