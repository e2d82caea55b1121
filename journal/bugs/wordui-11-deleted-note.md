# wordui-11

**Found** by the tester of Word documents in the browser. Their reply deleted a footnote, and our later words in it joined the next one.

**Cause.** The note was deleted with its last line end.

**Fix.** That stays, so the text keeps an empty line, which does not go out.

**Test.** `tests/bugs/word_our_words_in_their_deleted_note_join_the_next.py`
