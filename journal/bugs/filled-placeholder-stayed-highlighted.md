# A filled placeholder stayed highlighted, and a help page's steps passed for clauses

Found by a tester with a real template. Fixed.

**How it showed.** The words in place of `{payment_terms}` were plain in the editor and yellow in the file. Deleting the help page gave five warnings that Sections 2, 3, 5 and 6 were gone.
`add_clause` after any of the first six clauses was refused.

**Causes.** New words copy the run that they replace, and no read told of highlights. A citation was matched with any paragraph that had its number. The outline doubted the end of every clause whose number stands twice.

**Fixes.** `formats` have `highlighted`, and the editor draws it. A bracket or a blank loses its highlight once its first sign is gone (`layout/highlights.rs`). Never copying a highlight was rejected: it would
leave holes in a passage that is marked for attention, and words that a comparison keeps would stay yellow. A citation means the list with the most text or its own, unless its sentence names a schedule or neither has the number.
An outermost clause is beyond doubt if its own sequel comes next. The bare name `1` is still ambiguous there, and the refusal gives both.

**Left.** In a redline, words that are kept from a placeholder lose their highlight untracked.

**Tests.** `retract-word/tests/files/templates.rs`, `web/tests/senders.test.ts` and `a_page_of_numbered_steps_puts_no_clause_of_the_contract_in_doubt`. **Cost.** A look-up for each character, in a map that is empty without highlights.
