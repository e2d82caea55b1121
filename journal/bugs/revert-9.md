# revert-9

- **Found by** the tester of the main job. A restored clause returned inside the one above, after a lawyer had removed the next by Backspace.
- **Cause.** Her key took the line end before the hidden clause.
- **Fix.** Of several line ends in a row, a key takes that of the emptied line (`rules/turns.rs`). See [the design](../paragraphs.md).
- **Test.** `tests/bugs/revert_restored_clause_joins_the_one_above.py`, and `crates/retract-traffic/tests/paragraphs.rs`.
- **Cost.** As revert-2.
