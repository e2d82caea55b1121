# word-23

**Found** by the tester of Word files. The original's people went out in styles, lists and permissions.

**Cause.** Only stories were cleaned, by a list of what must not go.

**Fix.** Those parts are cleaned too. Parts and properties go out only if they are on a list, or the text uses them.

**Test.** `tests/bugs/word_originals_people_go_out.py`
