# wordui-6: A comment was posted twice after a lost answer

Found by the tester of Word files in the browser.

**Cause.** Each try read a new base, and so got a new key. Naming a version had the same mistake.

**Fix.** The draft stores its request and key, also through a reload.

**Test.** `web/tests/drafts.test.ts`, under this bug's name.
