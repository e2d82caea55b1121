# reviewing-9: The button and the receipt counted differently

Found by the tester of reviewing in the browser.

**Cause.** The button added places to changes.

**Fix.** It says “places” unless each is a whole change.

**Test.** The first of `web/tests/choices.test.ts`.
