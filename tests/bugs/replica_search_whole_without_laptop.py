"""A rename is saved on a laptop and one server. The laptop goes off, and that server loses its disk.
A search for the new title must find the document or name the laptop.

CONTROL=1: the server keeps its disk.
"""

import os
import subprocess
import time

from _cluster import Peer, cluster, cut, heal, settle, status
from _peers import R, give_up, new, ok, verdict, wait_for

P, L = cluster(3), Peer("lap", "lee")
L.join = P
L.start()
doc, _ = new(P[0], L.token, "Pay in 30 days.")
pin = [R, "pin", doc[6:], "--url", L["url"], "--token", L.token]
wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
settle(P)
time.sleep(4)
cut([P[0], L], P[1:])
ok(L, L.token, doc + "/rename", {"title": "Merger", "wait_ms": 1000})["saved"] or give_up("not saved")
L.stop()
P[0].stop() if os.environ.get("CONTROL") else P[0].wipe()
[p.stop() for p in P[1:]]  # so that the relays drop what they hold back
time.sleep(1)
heal()
[p.start() for p in P]
time.sleep(8)
found = ok(P[1], L.token, "/docs?q=Merger")
print(found, "safe:", status(P[1])["safe"])
verdict(not found["docs"] and not found["unreachable"])
