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

## One that is first shown near its date

Open. `known_token_first_shown_near_its_date_escapes.py` shows it. No fix is possible while `retract token` needs only the key.

Take two histories with a revocation at noon. In one, a token is made at 11:30 on a clock that is an hour fast. In the other it is made at 12:30 on a true clock, for the
author who has been let in again. It is first used at 12:31 in both. Its maker had the same inputs: the key, the arguments and the time 12:30. So the tokens differ only in their random IDs,
and every peer has had the same inputs too. The first must be refused and the second must work, which no rule of the peers can do.

| A way out | Why not |
| --- | --- |
| Refuse all of the author's later tokens, unless they name something that only the revocation's reply gave | It ends the leak, but every program that makes a token after a revocation, as 0.5.0's manual says, would get one that fails. A lost reply would shut the author out. |
| Have the maker ask a peer for the time, or register the token | Tokens are made where no peer is in reach, and before a cluster exists. One that was made so, or by 0.5.0, would still escape. |
| Refuse the author's unseen tokens for some days | That shuts out the new token of someone whose old one was stolen, and only moves the date. |
| Allow less than five minutes | Its holder waits that much longer, and a new token from a slightly fast clock is revoked. |

Only someone with the cluster's key can make such a token. An admin who doubts a clock can send a `now_ms` up to a week ahead, and a new key ends every token.
