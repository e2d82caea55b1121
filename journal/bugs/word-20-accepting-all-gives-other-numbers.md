# word-20

**Found** by the tester of Word files. Accept All left an empty numbered paragraph in a cell.

**Cause.** A cell's last mark cannot be tracked, and kept its properties.

**Fix.** It is tracked as a change of format to a plain paragraph.

**Test.** `tests/bugs/word_accepting_all_gives_other_numbers.py`
