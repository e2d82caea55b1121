# New lanes took documents that they could not save

Found by the engineer who built lanes, by running the bug scripts with three lanes on each server. It was never released.

**How it showed.** One of three machines was cut off just as the others opened their lanes. Edits on those two then stayed unsaved until the heal.

**Cause.** A lane got its share of the documents as soon as it was in the roster, but a new member saves nothing until two other machines have stored its entry.

**Fix.** It gets no share until then. [Lanes](../lanes.md#a-new-lane-waits-until-it-can-save) has more.

**Test.** `lanes_that_open_while_a_machine_is_away_take_no_documents_until_they_can_save` in `retract-sync/tests/stories/lanes.rs`.
