# wordui-5: The editor hid that a reply belonged to another contract

Found by the tester of Word files in the browser.

**Cause.** It dropped the message of every `unknown_base`.

**Fix.** It shows the message, and offers versions only if the peer names any.

**Test.** `web/tests/word.test.ts`, under this bug's name.
