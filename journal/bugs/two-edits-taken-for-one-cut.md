# Edits in the paragraphs above and below kept deleted clauses away

**How it showed.** A tester of reverts had an agent delete two clauses. A lawyer renamed the heading above and renumbered the clause below. The revert left both clauses out.

**Cause.** `has_lost_its_sides` saw that one run had deleted the nearest word on each side, and took that for one edit.

**Fix.** If a line end between those words still stands, no one edit took both.

**Test.** `clauses_return_between_two_edits_in_other_paragraphs`.

**Cost.** None.
