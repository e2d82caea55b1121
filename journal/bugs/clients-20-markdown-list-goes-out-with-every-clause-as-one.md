# clients-20

**Found** by the tester of the clients. A Markdown list went out as 1, 1, 1.

**Cause.** Typed numbers were copied.

**Fix.** An item goes out with its number in the outline.

**Test.** `tests/bugs/word_markdown_list_goes_out_with_every_clause_as_one.py`
