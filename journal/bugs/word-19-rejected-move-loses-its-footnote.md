# word-19

**Found** by the tester of Word files. Their rejection of our move deleted the clause's footnote. K5 is the same for their own move.

**Cause.** No insertion could hold an object.

**Fix.** An inserted object that equals a deleted one is that one.

**Test.** `tests/bugs/word_rejected_move_loses_its_footnote.py`
