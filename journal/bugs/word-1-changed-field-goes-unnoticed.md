# word-1

**Found** by the tester of Word files. A reply that changed a field's price from $10,000 to $90,000 was no change. wordui-12 is the same for an overtyped cross-reference.

**Cause.** Only the results of form fields were compared.

**Fix.** Each object's kind, code and result are compared, except the page numbers and dates that editors work out. See [the decision](../word-reply-remainder.md).

**Test.** `tests/bugs/word_changed_field_goes_unnoticed.py`, `tests/bugs/word_some_change_of_theirs_is_silent.py`
