# writing-7: After Rename, the next sentence became the title

Found by the tester of writing in the browser.

**Cause.** A dialog gave the focus back to its button.

**Fix.** `pages/focus.ts` gives it to the text after every dialog, and after a click in the bar or a banner.

**Test.** `web/tests/keys.test.ts`, under this bug's name.
