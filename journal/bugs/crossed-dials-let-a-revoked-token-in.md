# Crossed dials on a long link let a revoked token in

**Found by** the engineer of matters and walls: `a_peer_that_returns_behind_a_long_link_lets_no_revoked_token_in` failed once on a
busy machine. The fault is older than that work. 492499d6 and f89a2b2c have it too.

**How it showed.** A server that returned behind a round trip of 2 s honoured a revoked token from 5.5 s after its start until
its neighbour's first frame came, although that neighbour had just shaken hands with it.

**Cause.** Both ends dial, and one of the two links is dropped. The node is told of the dropped one too, and begins its record
of the link anew. But only a link that was kept told it how long the handshake took. So the first frame had 1.5 s to come,
in place of 1.5 s and a round trip. After that the neighbour counted as out of reach, no dial was under way, and the briefing
ended. It takes a neighbour's dial that wins, and that began over 0.5 s after the server's own. Redials are up to 0.4 s apart,
so a little load is enough.

**Fix.** `carry` in `net/links.rs` reports the handshake's length for both links, in the same step as the link itself.

**Test.** `core_crossed_dials_let_a_revoked_token_in.py` makes the neighbour's dial late. It shows the fault on both older
builds, and passes on them with `together`, which leaves that out. Neither the stories nor the simulator go through `carry`.

**Not proved.** The log of the one failure does not say when the token got in. One other way fits it: a starting server takes
itself for cut off if no dial gets a step further in 2.5 s, which leaves that test 0.5 s for stalls. A server cannot tell that
from a partition, so it is the promise's limit, and security.md now gives the figure.

**Wrong guesses.** The register's paged answers, lanes, and the seated socket that skips its checks. The test uses no socket,
and the older builds have none of the three.
