# word-28

**Found** by the tester of Word files. Their first sub-clause lost its number unsaid.

**Cause.** Only old paragraphs were compared.

**Fix.** New ones are too. See [the decision](../word-reply-remainder.md).

**Test.** `tests/bugs/word_their_new_subclause_gets_another_number.py`
