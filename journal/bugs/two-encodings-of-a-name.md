# Two encodings of one name were two authors

**Found by** a tester, and listed as a known issue.

**How it showed.** One token was made for `Zoë` as typed, and another from a Mac's file name, with `e` and a combining mark. A sweep of
either name said that it was complete, and left the other's runs. A list that named one form shut the other out.

**Cause.** Authors were compared by their bytes. Only a request's name was matched to a stored one in another encoding, and only if there
was just one.

**Fix.** Every comparison of authors outside the engine uses `is_same_name`: lists, runs, reverts, sweeps, comments and rights. Composing the
name in each token was rejected. It would have changed the keys of retries across an upgrade, and an older server refuses a laptop's change
whose author differs from its token's.

**Test.** `a_name_in_two_encodings_is_one_author` in `retract-peer/tests/api/sweeps.rs`.
