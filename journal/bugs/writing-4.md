# writing-4: A fee fell under the wrong heading

Found by the tester of writing in the browser.

**Cause.** Cells could not wrap side by side, or clicks missed.

**Fix.** Markdown's rows use the view that Word's tables have.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
