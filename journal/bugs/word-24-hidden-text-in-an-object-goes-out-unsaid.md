# word-24

**Found** by the tester of Word files. Hidden text in a box or a field went out with no warning. K37 has it that a warning comes too late.

**Cause.** Only an object's first token was looked at.

**Fix.** All of it is. An export to a party with our hidden text, or with words of a base that it never had, needs `confirm`.

**Test.** `tests/bugs/word_hidden_text_in_an_object_goes_out_unsaid.py`
