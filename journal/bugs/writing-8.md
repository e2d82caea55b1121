# writing-8: Home and Back lost the caret and Ctrl-Z

Found by the tester of writing in the browser.

**Cause.** The page was gone before the bookmark's listener ran.

**Fix.** The bookmark is stored as the page is taken down, and the steps are handed to the next visit.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
