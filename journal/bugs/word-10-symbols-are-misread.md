# word-10

**Found** by the tester of Word files. 5 μg read as 5 mg, and `<` to `>` was no change.

**Cause.** A symbol's font was ignored.

**Fix.** `read/symbols.rs` has Symbol and the common Wingdings. Any other code reads as its font and number. Views of documents imported earlier keep what was stored.

**Test.** `tests/bugs/word_symbols_are_misread.py`
