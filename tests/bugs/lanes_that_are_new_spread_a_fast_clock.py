"""One server's clock is ten minutes fast, and the cluster knows better. Its `cores` is raised while a third is out of reach.

A new lane takes its own clock for the cluster's time, and the others adopt that. A revocation is then dated ten minutes
late, so what the revoked token writes on the third server is never marked. With `--control` the cores stay as they were.
"""

# needs: cc, time

import signal
import sys
import time

from _cluster import ADA, ADMIN, Peer, cut, edit, heal, ready, settle, status
from _faults import fast_clock
from _ousted import APART
from _peers import end, need, new, ok, token, until

FAST, EVE, CORES = fast_clock(600), token("eve"), 12
fast, right, away = peers = [Peer(name) for name in ("m0", "m1", "m2")]
for peer in peers:
    peer.join = peers
right.start()
away.start()
fast.start("--cores", str(CORES) if "--control" in sys.argv else "1", env=FAST)
settle(peers, 90)
doc = new(right, ADA, "Pay in 30 days.")[0]
settle(peers, 90)
cut([away], [fast, right])
fast.stop(signal.SIGTERM)
fast.start("--cores", str(CORES), env=FAST)
ready(fast)
need(until(lambda: any(it["cores"] == CORES for it in status(right)["peers"]), 60), "the lanes do not open")
time.sleep(2 * APART)
need(ok(right, ADMIN, "/tokens/revoke", {"token": EVE})["saved"], "the revocation is not saved")
time.sleep(3 * APART)
code, late = edit(away, EVE, doc, "30", "999", wait_ms=100)
need(code == 202, f"the late edit got {code}")
ok(away, EVE, f"{doc}/runs/{late['run']}/close", {"wait_ms": 100})
heal()
settle(peers, 120)
is_marked = until(lambda: all(ok(peer, ADA, doc + "/places")["check"] for peer in peers), 15)
end("" if is_marked else f"a revoked token's later edit is not marked: {ok(right, ADA, doc)['text']!r}")
