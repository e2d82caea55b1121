# wordui-13: An unsent comment left its words

Found by the tester of Word files in the browser.

**Cause.** All new threads shared one place, which did not follow moves.

**Fix.** Each has its own, and finds its words again as a caret does.

**Test.** `web/tests/drafts.test.ts`, under this bug's name.
