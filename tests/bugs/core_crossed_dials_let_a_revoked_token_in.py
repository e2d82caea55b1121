"""A server returns behind a long link. Its own dial loses to its neighbour's, which began a little later.

Which dial loses depends on the IDs, so each of the two servers returns in turn. With `together` both dials begin at once.
"""

import sys
import time

from _cluster import ADMIN, Peer, settle
from _long_line import Line
from _peers import call, ok, token, verdict

ONE_WAY = 1.0
LATER = 0 if "together" in sys.argv else 0.85


def lets_in(peer: Peer, revoked: str) -> bool:
    began = time.monotonic()
    while (status := call(peer, revoked, "/me")[0]) not in (200, 401):
        time.sleep(0.02)
    print(peer.name, status, "after %.1f s" % (time.monotonic() - began))
    return status == 200


servers = [Peer(name, relayed=False) for name in ("m0", "m1")]
lines = {server: Line(server) for server in servers}
for server in servers:
    server.join = servers
    server.start()
leaks = []
for away, other in servers, servers[::-1]:
    for line in lines.values():
        line.delay = 0
    settle(servers)
    lee = token("Lee")
    away.stop()
    ok(other, ADMIN, "/tokens/revoke", {"token": lee, "wait_ms": 100})
    for line in lines.values():
        line.delay = ONE_WAY
    lines[away].opens = time.monotonic() + LATER
    away.start()
    leaks.append(lets_in(away, lee))
verdict(any(leaks))
