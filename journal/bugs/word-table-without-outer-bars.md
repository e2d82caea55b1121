# A table without outer bars was deleted, and became clauses

- **Found by** the tester of the fixes to Word tables.
- **Showed:** a Markdown view came back with `Item | Fee` over `--- | ---`. The Word table went, and its rows became numbered clauses. The fix that pairs rows had caused that: before, it got 409.
- **Cause:** only a line that begins with a bar was a row, and a missing table counted as deleted.
- **Fix:** lines with bars are a table if the second is its rule.
- **Test:** `word_table_without_outer_pipes_becomes_clauses.py`
- **Cost:** nothing.
