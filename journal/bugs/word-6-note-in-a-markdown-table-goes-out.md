# word-6

**Found** by the tester of Word files. A commented-out row of a Markdown table went out.

**Cause.** Rows were split at bars before comments were found.

**Fix.** Comments, scripts and styles are found first, and no character of them can be written.

**Test.** `tests/bugs/word_note_in_a_markdown_table_goes_out.py`
