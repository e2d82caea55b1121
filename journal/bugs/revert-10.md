# revert-10

- **Found by** the tester of the main job. A restored sentence returned at the end of a lawyer's new clause.
- **Cause.** Her Enter went before the hidden sentence.
- **Fix.** As revert-6: her line goes after the line end, and so after all that is hidden in the line. See [the design](../paragraphs.md).
- **Test.** `tests/bugs/revert_sentence_returns_in_another_clause.py`, and `crates/retract-traffic/tests/paragraphs.rs`.
- **Cost.** None.
