# word-7

**Found** by the tester of Word files. A replaced mail address went out as its link's target, a combo box's value or a smart tag.

**Cause.** New words stayed in the old wrapper, which was copied.

**Fix.** A wrapper is left out once it lacks words that its address or properties repeat. Dropping every retyped link would have lost those that should stay (known-3).

**Test.** `tests/bugs/word_replaced_words_go_out_in_their_wrapper.py`
