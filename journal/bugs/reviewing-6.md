# reviewing-6: History had dead Undo buttons

Found by the tester of reviewing in the browser.

**Cause.** An entry counted as standing whenever the run was in the state that it had set.

**Fix.** It does not once a later step has turned the same edits the other way.

**Test.** `web/tests/reviewing.test.ts`, under this bug's name.
