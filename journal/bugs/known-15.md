# known-15 and K10: an undo was not exact after a slip, and `places` left out what an undo kept

- **Found by** the judge of drafting, and shown on real peers by the tester of known bugs.
- **Cause.** An erased key's soft spaces outlived it. `places` read only standing reverts.
- **Fix.** A row that erases all its letters releases their soft spaces. `places` also reads undone reverts, which takes time for each.
- **Test.** `known_undo_after_a_slip_parts_a_word.py` and `retract-traffic/tests/stories.txt`.
