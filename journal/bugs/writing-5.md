# writing-5: Ctrl-Z and redo deleted a colleague's bold, or left stars

Found by the tester of writing in the browser.

**Cause.** An undo switches characters, and passed by all that keeps marks paired.

**Fix.** `markup/undoing.ts` mends the pairs that a step breaks, and restores their style on the way back. The restored marks count as the undoer's. Hiding empty pairs was the other way, but agents and exports would see them.

**Test.** `web/tests/undoing.test.ts`, under this bug's name.
