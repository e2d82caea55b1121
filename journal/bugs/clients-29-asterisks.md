# clients-29

**Found** by the tester of the clients. Their deletion at the end of a bold phrase brought out its asterisks.

**Cause.** It took the space after the phrase, and left the closing mark behind the other.

**Fix.** Of two spaces, a deletion takes the one with more emphasis.

**Test.** `tests/bugs/word_their_deletion_in_bold_brings_out_asterisks.py`
