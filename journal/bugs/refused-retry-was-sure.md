# A retry that was refused for its caller's rights was not uncertain

Found by reading, as the rest of K20.

**Cause.** A peer checks a caller's rights before it looks up a key. Its 403 to a retry said nothing of the earlier try, and the clients took it for the outcome of the key.

**Fix.** A 403 to a `resent` write is `uncertain`, and so is a 413 while a holder is silent. A client that has sent a key before marks a 401, 403 or 404 so too.
A `pending` write still lands, since its plan may be chosen already.

**Test.** `keys_refused_retry_is_sure_although_it_landed.py`, for the peer and the Python client.
