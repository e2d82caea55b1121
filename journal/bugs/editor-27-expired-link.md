# editor-27: an expired link destroyed the version kept after a restore

A sign-in link that failed called `leave()`, which drops the signed-in author's stored texts, while her token stayed stored.

`signIn` now changes nothing until the new token is known to work. A failure keeps or resumes the stored account and shows a notice.

Test: `editor-27` in web/tests/restoring.test.ts, in an open tab and in a new one. No cost.

A wrong try, for editor-25: dropping all texts when a link finds no stored account. A crash of the browser can lose the account
(localStorage) and keep the texts (IndexedDB), and an older test of that caught it.

**Second try.** The sign-out cookie of editor-24 opened a new way to the same loss. A sign-out on any other site of the host or domain,
such as another cluster's editor, dropped the kept version, in an open tab and in a closed one. An account that ends on the cookie alone
now leaves the versions, which go at a sign-out at their own address or when the token expires. The cookie cannot be authenticated, since
two addresses need share no token. Test: "another site's sign-out cookie" in web/tests/restoring.test.ts. Cost: a true sign-out elsewhere
leaves such a version in storage. A text that is stored during an outage, and not yet known to be lost, still goes.

A working link of another author, opened in the same tab, dropped the version too, as when an admin looks at the cluster after the
restore. It now stays as well. Test: "someone else's link in the same tab".

**Third try.** The text that is stored during an outage becomes a kept version only once its author's tab reaches a peer. Until then it
counted as spare, and went in five ways: anyone's sign-out, someone else's link, a page that found no account, another tab that needed
room, and leaving the document, which any link does, also one that fails.

No stored text counts as spare now until a peer says that it has the version that it builds on (`sync/leftovers.ts`). The departing
token asks once, and whoever is signed in later asks every 15 s. Only the author's own sign-out at that address, or the end of their
access, drops a text unasked, and the sign-out first offers a download. The note of each reader tells other tabs whose sign-out it was,
so the note of hearsay is gone.

Tests: the last eight of web/tests/restoring.test.ts. Cost: Sign out takes a second click while a document is offline. After a sign-out
at another address during an outage, the text stays in storage until someone can ask, or the token expires. A full storage no longer
makes room by dropping other documents' texts.

**A breaker's round.** A tab that was still signed in with an author's earlier token dropped all her texts when that token ended, though she
was at work with a later one. Only the end of the latest token now counts. Test: "the end of an author's earlier token".
