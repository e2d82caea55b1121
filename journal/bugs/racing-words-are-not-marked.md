# Words that raced their paragraph's deletion had no mark

- **Found by** the author of the fix for [reverts-4](reverts-4.md). A lone `not` stood as a numbered clause, and `places` was empty.
- **Cause.** Without a revert, only formed words and crossed moves were looked for.
- **Fix.** The pass over the text also marks a line whose words a racing deletion of the rest had not seen (`remnants.rs`). It reads the edits and not the servers' repair, so it also serves
  a last paragraph, an emptied cell and a laptop.
- **Tests.** `revert_racing_words_are_not_marked.py`, and three in `retract-text/src/tests/lines.rs`.
- **Cost.** `places` reads each line that has a deletion at its edge, where runs have raced.
