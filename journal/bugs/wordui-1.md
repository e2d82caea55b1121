# wordui-1: A cut and paste deleted a sentence that ends in a footnote

Found by the tester of Word files in the browser.

**Cause.** Only whole sentences moved, an object cannot be typed anew, and the editor withdrew the paste alone.

**Fix.** Any named cut with an object moves, and a refused paste takes its cut along. See [the decision](../editor-refusals.md). A paste with an object costs the peer two more passes over the text.

**Test.** `web/tests/objects.test.ts`, under this bug's name.
