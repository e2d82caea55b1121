# Reverted drafts used up the bounds of the edit rules

**How it showed.** A tester of reverts made the same two edits again and again, and took them back. After 20 to 28 rounds a `not` that was typed back was doubled, a clause returned
inside the next, and an erased figure came back.

**Cause.** The rules read hidden text up to fixed bounds, and reverted text counted.

**Fix.** [Edits pass over old drafts](../old-drafts.md), and the undo of an old revert writes the holds that they have left out.

**Test.** `retract-traffic/tests/redrafted.rs`.

**Cost.** See the essay.
