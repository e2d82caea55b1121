# reviewing-1: A restore was based on an old comparison

Found by the tester of reviewing in the browser.

**Cause.** It was loaded once.

**Fix.** It follows the document, every 1.5 s at most.

**Test.** `web/tests/reviewing.test.ts`, under this bug's name.
