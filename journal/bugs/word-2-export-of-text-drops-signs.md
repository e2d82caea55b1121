# word-2

**Found** by the tester of Word files. `2*3*4` in a .txt file went out as `234`. writing-12 is the same in a Markdown draft, and was found in the browser.

**Cause.** Every text was read as CommonMark, without the editor's rules for sums and blanks.

**Fix.** A .txt file's document is marked plain by a second change, so that its first is the one that e710879b makes. Markdown is read by the editor's rules (`pour/literal.rs`). Wider rules were tried first, but the editor itself writes `m*a*y` for italics. Documents made earlier stay Markdown.

**Test.** `tests/bugs/word_export_of_text_drops_signs.py`
