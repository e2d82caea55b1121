# word-17

**Found** by the tester of Word files. After their move, a reference kept its old number.

**Cause.** Moved words were typed anew, without their bookmark.

**Fix.** Words that they moved keep their source in the file.

**Test.** `tests/bugs/word_their_move_leaves_a_reference_wrong.py`
