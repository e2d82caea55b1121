# revert-4

- **Found by** the tester of the main job. A renumbered clause was deleted, and the revert brought back its bare number in front of the next.
- **Cause.** The number counted as a whole sentence, which keeps its place.
- **Fix.** A deletion of a whole paragraph covers all that is hidden in it (`rules/struck.rs`). See [the design](../paragraphs.md).
- **Test.** `tests/bugs/revert_deleted_clauses_number_returns.py`, and `crates/retract-traffic/tests/paragraphs.rs`.
- **Cost.** One more claim for each such paragraph.
