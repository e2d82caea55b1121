# A used token that is dated ahead outlives `revoke --author` (known-10, K35)

- **Found by** the tester of the known bugs.
- **Showed:** after the servers had restarted, revoking its author left the token working.
- **Cause:** peers forgot the dates of the tokens that they had seen.
- **Fix:** a peer stores each date that lies ahead of its clock or the cluster's.
- **Test:** `known_token_dated_ahead_escapes_revoking_its_author.py`
- **Cost:** none for other tokens. A token that no peer has seen cannot be told from one made after the revocation.
