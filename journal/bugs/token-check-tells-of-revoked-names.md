# The check of a token tells of revoked names

Open. It came with the fix of editor-25.

**How it shows.** Any bearer can make up claims, and `GET /v1/tokens/check` says whether they would be revoked. That gives away which names are revoked, and up to when.

**Cause.** A browser keeps only the unsigned part of an earlier user's token, which lets nobody in, so the peer cannot tell that it was ever issued.

**Not tried yet.** Keep a hash of the signature beside the claims. Signatures are deterministic, so a peer with the key can check it.

**Test.** `access_check_tells_of_revoked_names.py`, marked as expected to fail. The fix of editor-25 stays, since text that outlasts its reader's access is worse.
