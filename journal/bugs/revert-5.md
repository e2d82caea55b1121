# revert-5

- **Found by** the tester of the main job. A sentence of a struck clause returned at the start of the next clause.
- **Cause.** The next paragraph's first word counted as the sentence's standing side.
- **Fix.** As revert-4. A sentence that was moved out of the paragraph returns on a line of its own. See [the design](../paragraphs.md).
- **Test.** `tests/bugs/revert_struck_clause_returns_in_part.py`, and `crates/retract-traffic/tests/paragraphs.rs`.
- **Cost.** As revert-4.
