# known-3

**Found** by the tester of the known issues. They changed the address of a link that we had retyped, unseen.

**Cause.** New words had no address in the comparison.

**Fix.** The export and the comparison ask one function which link a character is in.

**Test.** `tests/bugs/known_word_reply_changes_a_link_unseen.py`
