# word-29

**Found** by the tester of Word files. Their new words lost a strike, a colour or a link unsaid.

**Cause.** Only old characters were compared.

**Fix.** New ones are too. See [the decision](../word-reply-remainder.md).

**Test.** `tests/bugs/word_format_of_their_new_words_is_dropped_unsaid.py`
