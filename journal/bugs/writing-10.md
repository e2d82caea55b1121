# writing-10: Replace all lost capitals and bold

Found by the tester of writing in the browser.

**Cause.** Each match was replaced whole, as typed, in one style.

**Fix.** `replacing.ts` carries the capitals over, and replaces word by word across styles.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
