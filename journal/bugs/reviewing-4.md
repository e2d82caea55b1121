# reviewing-4: Accept covered words that the reviewer never saw

Found by the tester of reviewing in the browser.

**Cause.** `previewed` was the latest refresh.

**Fix.** It is the version at which the run was opened, until the reviewer asks for what is new. `original` and the settlements already lapse when what they delete changes.

**Test.** `web/tests/reviewing.test.ts`, under this bug's name.
