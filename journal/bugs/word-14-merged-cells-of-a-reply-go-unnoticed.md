# word-14

**Found** by the tester of Word files. A reply that merged cells was no change.

**Cause.** Only the words of cells were compared.

**Fix.** Each cell's column, span, merge and properties are compared. See [the decision](../word-reply-remainder.md).

**Test.** `tests/bugs/word_merged_cells_of_a_reply_go_unnoticed.py`
