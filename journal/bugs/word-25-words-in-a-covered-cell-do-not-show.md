# word-25

**Found** by the tester of Word files. Words typed in the lower half of a merged cell did not show.

**Cause.** The cell went out as a continuation.

**Fix.** A cell that was written in stands alone.

**Test.** `tests/bugs/word_words_in_a_covered_cell_do_not_show.py`
