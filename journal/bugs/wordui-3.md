# wordui-3: One refused edit blocked all later saving

Found by the tester of Word files in the browser.

**Cause.** Only a paste whose step and text were in memory could be withdrawn.

**Fix.** `Outbox.withdraw` lifts out any edit, with blanks for a text that it lacks.

**Test.** `web/tests/objects.test.ts`, under this bug's name.
