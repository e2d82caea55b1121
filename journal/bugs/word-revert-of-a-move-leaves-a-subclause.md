# The revert of a move left a new last sub-clause behind

- **Found by** the tester of the fixes to Word moves. Markdown had it too, and the paragraph judge excused it.
- **Showed:** an agent moves a clause, and a lawyer adds a sub-clause at its end. After the revert that stood under another clause, and the report was empty.
- **Cause.** Whole lines were always put outside a move that ends at their place. And the engine did not know a Word paragraph's level.
- **Fix.** A line that ranks below the first moved line goes inside the move, and a paragraph that still changes its heading is marked. [The decision](../paragraphs-under-their-headings.md) has both.
- **Tests.** `word_revert_of_a_move_leaves_a_new_last_subclause.py`, `tests/headings.rs` in the engine, and the paragraph stories.
- **Cost.** A new Word clause beside a move or hidden text is planned twice, since its model is known only after the first time.
