# A revert that was clicked on a cut-off peer stayed there

Found by a tester of the clients, at 223dd08.

**How it showed.** The tab moved to a healthy peer, where the agent's words came back and Undo failed.

**Cause.** The editor accepts unsaved writes, for laptops, so a 202 ended every HTTP write.

**Fix.** After a 202 it sends the same key to a peer that says it can save.

**Test.** "a revert that is clicked on a cut-off peer is saved on the others" in web/tests/failures.test.ts.
