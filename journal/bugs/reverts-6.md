# reverts-6

- **Found by** the tester of the fixes for [paragraphs](../paragraphs.md). A paragraph typed after a moved one in Markdown went back with that.
- **Cause.** Its first letter fetched the second Enter's line end into the move.
- **Fix.** A line that has its own end fetches none (`rules/late_turns.rs`).
- **Test.** `tests/bugs/revert_of_a_move_carries_off_a_typed_paragraph.py`.
