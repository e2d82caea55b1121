# writing-6: A removed laptop owner's editor scrambled her keys

Found by the tester of writing in the browser.

**Cause.** After a server shut her out, the laptop, which had not heard, welcomed her again, each time with a new view.

**Fix.** Only a peer that has refused her can let her in again.

**Test.** `web/tests/access.test.ts`, under this bug's name.
