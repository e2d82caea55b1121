# A used token that is dated ahead outlives `revoke --author` (known-10, K35)

- **Found by** the tester of the known bugs.
- **Showed:** after the servers had restarted, revoking its author left the token working.
- **Cause:** peers forgot the dates of the tokens that they had seen.
- **Fix:** a peer stores each date that lies ahead of its clock or the cluster's.
- **Test:** `known_token_dated_ahead_escapes_revoking_its_author.py`
- **Cost:** none for other tokens.

## A token that no peer had seen

- **Cause:** only its date tells it from one that is made after the revocation.
- **Fix:** a date that is still ahead when the token is shown proves nothing. So a server revokes a revoked author's token by its ID, if that is over five minutes ahead of its own clock, the cluster's, and the fastest that the revocation went by. Refusing it would not do, since its date comes.
- **Test:** `known_unused_token_dated_ahead_escapes_revoking_its_author.py`
- **Cost:** a new token for such an author is revoked too if it is made on so fast a clock, unless the revocation came from one as fast. The 401 says what to do.
- **No fix is possible** for one that stays unused until its date. It then has the same bytes as one that was just made, which must work.
