# wordui-2: An offline paste took saved words with it

Found by the tester of Word files in the browser.

**Cause.** As in wordui-1, and keys inside the withdrawn paste stayed behind.

**Fix.** The paste moves. If it is refused, keys inside it go with it, and a banner keeps the words.

**Test.** `web/tests/objects.test.ts`, under this bug's name.
