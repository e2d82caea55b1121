# known-2

**Found** by the tester of the known issues. A clause that they put in a new row and edited left the contract.

**Cause.** A deletion was withheld only for equal words.

**Fix.** It is withheld for like words too, and listed.

**Test.** `tests/bugs/known_word_reply_drops_a_clause_put_in_a_new_row.py`
