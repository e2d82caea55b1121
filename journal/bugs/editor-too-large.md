# An edit that was too large held up all later typing

Found in the review of the fix of wordui-2.

**Cause.** The editor withdrew only edits that a Word file cannot say. Only a peer knows some limits, such as the room that others have left.

**Fix.** `too_large` is withdrawn too. Its words go to IndexedDB, since localStorage dropped several million characters without a word.

**Test.** `web/tests/cuts.test.ts`.
