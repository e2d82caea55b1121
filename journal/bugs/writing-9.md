# writing-9: More covered Share

Found by the tester of writing in the browser.

**Cause.** The row of buttons could shrink.

**Fix.** It cannot.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
