# A reverted deletion was taken as proof that two clauses had been joined

**How it showed.** A tester of reverts joined two clauses, cut at the seam and took both back. A later revert of a paragraph between them joined them again, with no mark.

**Cause.** `Joint::was_one_line` asks whether anyone has had the two sides on one line, and asked the authors of reverted deletions too.

**Fix.** It does not ask those.

**Test.** `a_join_that_was_taken_back_proves_none`.

**Cost.** None.
