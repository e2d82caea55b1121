# reviewing-5: Accept was refused during a stream

Found by the tester of reviewing in the browser.

**Cause.** Each word changed what the button was about.

**Fix.** It is about what was read. A tick accepts its change as it showed half a second before.

**Test.** `web/tests/reviewing.test.ts`, under this bug's name.
