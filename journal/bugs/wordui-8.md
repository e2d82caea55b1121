# wordui-8: A deleted note looked live, and was left out of the file unsaid

Found by the tester of Word files in the browser.

**Cause.** Nothing drew a note without a number differently.

**Fix.** It is struck and labelled, and Send names it. Send reads all paragraphs once more for that.

**Test.** `web/tests/objects.test.ts`, under this bug's name.
