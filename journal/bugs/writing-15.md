# writing-15: Back forgot the search

Found by the tester of writing in the browser.

**Cause.** It was kept in the component.

**Fix.** It is kept in memory for each entry of the browser's history. In the address it would outlast a sign-out.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
