# editor-25: texts and titles outlasted access

A link replaced the stored account without looking at it, so nothing ever dropped that author's texts. The home page loaded its list only on focus.

The browser now notes until when each author has access, and drops the texts of those who are past it. An account that a link replaces
is asked about once more, for a revocation. The home page reloads every 15 s while it is in view.

Dropping the replaced author's texts always would lose a version kept after a restore, as in editor-27. Keeping her token to ask later
would leave more behind than the texts. So a token that is revoked only after it was replaced leaves its texts until it expires, or anyone signs out.

Tests: the four `editor-25` in web/tests/leaving.test.ts. Cost: one list every 15 s for each visible home page.

**Second try.** The late revocation is as described, and is still open. Its test, "revoked after the next user's link", is marked as expected to fail.

**Third try.** A replaced user's text now goes as soon as a peer says that it has it (see editor-27), which passes that test. For a text that the
cluster has lost, the browser keeps her token without its signature, and whoever is signed in asks `GET /v1/tokens/check` every 15 s.
Test: `editor-25` in web/tests/restoring.test.ts. Cost: one more call in the API, by which any bearer can learn that a token or a name is revoked.
If nobody is signed in, or she only loses access to the document, such a text stays until her token expires or she comes back.
