# word-18

**Found** by the tester of Word files. Reject All left a moved clause's bookmark on another clause.

**Cause.** A bookmark was written only at the new place.

**Fix.** A name may stand only once, so the deleted copy gets a second bookmark. Each reference to it is tracked, also if its number stays.

**Test.** `tests/bugs/word_rejected_move_leaves_its_bookmark.py`
