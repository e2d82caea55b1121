# wordui-9: A shared answer to their comment was left out of the file

Found by the tester of Word files in the browser.

**Cause.** An imported file's comments are internal, and a reply goes out only with its thread.

**Fix.** A shared answer to a file's comment shares that too, and the form says so first. Any other reply that is held back is named on its card and in Send.

**Test.** `web/tests/word.test.ts`, under this bug's name.
