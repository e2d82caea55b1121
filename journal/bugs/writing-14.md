# writing-14: Pastes dropped footnotes, or joined their marks to amounts

Found by the tester of writing in the browser.

**Cause.** The plain text had the last word, and only `sup` and `vertical-align: super` raised a word.

**Fix.** Notes are kept without the plain text, and a short word that a style shifts is raised or lowered.

**Test.** `web/tests/pasting.test.ts`, under this bug's name.
