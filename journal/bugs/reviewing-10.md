# reviewing-10: Smaller faults of the review

Found by the tester of reviewing in the browser.

**Cause.** An earlier text and a preview outlived their controls, and some forms passed on the API's words.

**Fix.** Opening a run shows the present, closing the panel ends a preview, Accept has its word on a phone, and the forms check their input.

**Test.** `web/tests/reviewing.test.ts`, under this bug's name.

**Later.** History names the clauses of a partial revert or a settlement (`review/changedClauses.ts`), at the cost of three reads for each such card in view. It names none for a paragraph that has gone.
