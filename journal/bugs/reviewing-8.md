# reviewing-8: No link led back to a sweep

Found by the tester of reviewing in the browser.

**Cause.** No peer lists sweeps.

**Fix.** The browser lists its own on the form and in History. Another browser still needs the link.

**Test.** `web/tests/reviewing.test.ts`, under this bug's name.
