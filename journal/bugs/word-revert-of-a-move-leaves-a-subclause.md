# The revert of a move leaves a new last sub-clause behind

- **Found by** the tester of the fixes to Word moves. It is open, and 0.5.0 has it too.
- **Showed:** an agent moves a clause, and a lawyer adds a sub-clause at its end. After the revert that stands under another clause, and the report is empty.
- **Cause:** not traced. The new paragraph probably lies just outside the moved stretch.
- **Fix:** none was tried.
- **Test:** `word_revert_of_a_move_leaves_a_new_last_subclause.py`, which is expected to fail.
