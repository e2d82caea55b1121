# word-16

**Found** by the tester of Word files. Their `Section [4](b)` went out again as `Section 4`.

**Cause.** Only pairs of marks within one insertion were escaped.

**Fix.** The result is read again, and their signs are escaped in each line that would show other words.

**Test.** `tests/bugs/word_their_signs_vanish_from_the_next_redline.py`
