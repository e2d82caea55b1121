# reviewing-7: An acceptance was lifted or overridden in silence

Found by the tester of reviewing in the browser.

**Cause.** Only the whole run's button spoke of acceptances.

**Fix.** The tick, the clause's button and the receipt name them, all who have the run open are told of a lifting, and one button lifts them all.

**Test.** `web/tests/reviewing.test.ts`, under this bug's name.
