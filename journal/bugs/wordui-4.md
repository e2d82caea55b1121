# wordui-4: The preview of a reply hid changes

Found by the tester of Word files in the browser.

**Cause.** It drew 200 rows, and shortened each to 240 characters.

**Fix.** Rows are whole, and a button shows those past 1,000. It still does not tell tracked changes from silent ones: the dry run does not say.

**Test.** `web/tests/word.test.ts`, under this bug's name.
