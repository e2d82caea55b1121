# editor-27: an expired link destroyed the version kept after a restore

A sign-in link that failed called `leave()`, which drops the signed-in author's stored texts, while her token stayed stored.

`signIn` now changes nothing until the new token is known to work. A failure keeps or resumes the stored account and shows a notice.

Test: `editor-27` in web/tests/restoring.test.ts, in an open tab and in a new one. No cost.

A wrong try, for editor-25: dropping all texts when a link finds no stored account. A crash of the browser can lose the account
(localStorage) and keep the texts (IndexedDB), and an older test of that caught it.
