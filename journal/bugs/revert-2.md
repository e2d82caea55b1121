# revert-2

- **Found by** the tester of the main job. A lawyer deleted an agent's new clause, and the revert of the agent joined the clauses around it.
- **Cause.** The agent had written `\nP` and she had deleted `P\n`, so the revert took a second line end.
- **Fix.** Both are written as `P\n` (`rules/turns.rs`, `rules/late_turns.rs`). For stored text and for joins, the revert shows the line end again (`review/repairs/lines.rs`). See [the design](../paragraphs.md).
- **Test.** `tests/bugs/revert_joins_two_untouched_clauses.py`, and `crates/retract-traffic/tests/paragraphs.rs`.
- **Cost.** Enter and Backspace before a line end no longer take the fast path of keys.
