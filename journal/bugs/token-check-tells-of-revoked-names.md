# The check of a token tells of revoked names

It came with the fix of editor-25, and was in no release.

**How it showed.** Any bearer could make up claims, and `GET /v1/tokens/check` said whether they would be revoked. That gave away which names are revoked, and up to when.

**Cause.** A browser kept only the unsigned part of an earlier user's token, which lets nobody in, so the peer could not tell that it was ever issued.

**Fix.** The browser keeps a *stub*: the token with the first 22 characters of its signature. Signatures are deterministic, so a server signs the claims again and compares.
Only that length is taken, or the call would give away the rest one character at a time. A hash of the token would do too, but a page that is served over plain HTTP has no `crypto.subtle`.

**Tests.** `access_check_tells_of_revoked_names.py`, on a server and a laptop, and `anyone_can_ask_whether_a_token_is_revoked_by_a_part_that_lets_nobody_in`.

**Cost.** One signature for each call. A laptop has no key, so it passes the call to a server and answers 503 while it is offline. The editor asks again every 15 s.
