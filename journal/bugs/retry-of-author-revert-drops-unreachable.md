# The retry of an author's revert named nobody as unreachable

**How it showed.** A tester of the core took an agent back on a cut-off server, and sent the request again with its key after the heal. The reply was 200 with no `unreachable`, though a saved run stood.

**Cause.** The list came from who is in touch now, also where the key gave an earlier change.

**Fix.** A retry also names the peers that began work in its range which the revert lacked, and which had not seen the revert.

**Test.** `revert_retry_drops_unreachable.py`.

**Cost.** Dates play no part, so a retry can also name the peer of a later run that was written on an older base.
