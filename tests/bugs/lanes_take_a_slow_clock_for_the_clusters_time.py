"""One server of two cores restarts with a slow clock while it is cut off. Its lanes confirm that clock to each other.

An owner who was walled off before then lets a stranger into the matter there, and that stands after the heal.
With `--control` the server has one core.
"""

# needs: cc

import signal
import sys
import time

from _cluster import ADMIN, Peer, cut, heal, settle
from _faults import fast_clock
from _ousted import APART
from _peers import call, end, need, new, ok, token, until

CORES = "1" if "--control" in sys.argv else "2"
SLOW = fast_clock(-60)
EVE, STRANGER = token("eve"), token("stranger")

p, other, office = peers = [Peer(name) for name in ("m0", "m1", "m2")]
for peer in peers:
    peer.join = peers
    peer.start("--cores", CORES if peer is office else "1")
settle(peers)
matter = ok(p, EVE, "/matters", {"name": "Heron"})["matter"]
doc = new(p, EVE, "The price is 5.", matter=matter)[0]
settle(peers)
cut([office], [p, other])
need(ok(p, ADMIN, f"/matters/{matter}/walls", {"author": "eve", "walled": True})["saved"], "the wall is not saved")
time.sleep(APART)
office.stop(signal.SIGTERM)
office.start(env=SLOW)
ok(office, EVE, f"/matters/{matter}/members", {"members": {"stranger": "edit"}, "wait_ms": 100})
heal()
settle(peers, 120)
until(lambda: call(p, STRANGER, doc)[0] == 200, 5)
is_undone = until(lambda: call(p, STRANGER, doc)[0] != 200, 15)
end("" if is_undone else f"the stranger reads {ok(p, STRANGER, doc)['text']!r}")
