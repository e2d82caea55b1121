# reviewing-3: The sweep page took accepted work without a word

Found by the tester of reviewing in the browser.

**Cause.** It neither counted that nor offered `spare_accepted`.

**Fix.** It does both. A sweep's preview has no such count, so the page makes a dry run in each of the first 100 documents.

**Test.** `web/tests/reviewing.test.ts`, under this bug's name.
