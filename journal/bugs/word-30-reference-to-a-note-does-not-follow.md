# word-30

**Found** by the tester of Word files. A reference to a footnote kept its number.

**Cause.** Only `REF` was known.

**Fix.** `NOTEREF` is worked out. It is stored after the map, since e710879b would show it as empty.

**Test.** `tests/bugs/word_reference_to_a_note_does_not_follow.py`
