# word-8

**Found** by the tester of Word files. A reply that made two footers alike emptied one.

**Cause.** Parts were paired by their words.

**Fix.** They are paired by section and kind of page (`reply/margins.rs`).

**Test.** `tests/bugs/word_reply_empties_a_footer.py`
