# word-22

**Found** by the tester of Word files. A redline for Acme named Zenith.

**Cause.** Every outside run bore its outside name.

**Fix.** With `to`, the runs of another party's file bear the sender's name.

**Test.** `tests/bugs/word_redline_names_another_party.py`
