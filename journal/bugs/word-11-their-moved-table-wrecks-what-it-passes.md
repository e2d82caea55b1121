# word-11

**Found** by the tester of Word files. Their moved table deleted a footnote that it passed.

**Cause.** Rows were anchors, however much text that retyped.

**Fix.** Tables and paragraphs are weighed together, and a table that has moved is moved (`reply/twins.rs`).

**Test.** `tests/bugs/word_their_moved_table_wrecks_what_it_passes.py`
