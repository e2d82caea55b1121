"""A server of two cores returns behind a long link, and serves a token that was revoked while it was down.

Its lanes brief each other at once, so it stops waiting for the other machines. With `--control` it has one core.
"""

import sys
import time

from _cluster import ADA, ADMIN, Peer, settle
from _long_line import Line
from _peers import call, end, need, new, ok, token, until

CORES = "1" if "--control" in sys.argv else "2"
ONE_WAY = 0.6

away, other, third = servers = [Peer(name, relayed=False) for name in ("m0", "m1", "m2")]
lines = [Line(server) for server in servers]
for server in servers:
    server.join = servers
    server.start("--cores", CORES if server is away else "1")
settle(servers)
doc, lee = new(other, ADA, "The price is secret.\n")[0], token("Lee")
settle(servers)
away.stop()
need(ok(other, ADMIN, "/tokens/revoke", {"token": lee})["saved"], "the revocation is not saved")
for line in lines:
    line.delay = ONE_WAY
away.start("--cores", CORES)
began = time.monotonic()


def verdict_on_lee() -> tuple[int, dict] | None:
    status, reply = call(away, lee, doc + "?stale=true")
    return (status, reply) if status in (200, 401) else None


status, reply = need(until(verdict_on_lee, 60, 0.02), "the server never answers")
print(status, "after %.1f s" % (time.monotonic() - began))
end(f"a revoked token reads {reply['text']!r}" if status == 200 else "")
