# word-10

**Found** by the tester of Word files. 5 μg read as 5 mg, and `<` to `>` was no change.

**Cause.** A symbol's font was ignored.

**Fix.** `read/symbols.rs` has Symbol and the common Wingdings. Any other code reads as its font and number.

**Test.** `tests/bugs/word_symbols_are_misread.py`

**Later.** LibreOffice saves a symbol as a letter of its font, which came back as their silent edit. A reply now goes by what such a letter shows: `word_symbol_saved_as_a_letter_makes_a_run.py`.
