"""An edit is saved on a laptop and one server, and both die. The server is given up with no flag. The laptop then gets a new disk, and first
reaches a server that holds none of its pinned documents. The order is not voided, and `status` says Safe without the edit.

CONTROL=1: it first reaches a home of the document.
"""

import os
import shutil
import subprocess
import time

from _cluster import ADMIN, Peer, cluster, cut, heal, settle, status, text
from _peers import R, give_up, new, ok, token, until, verdict, wait_for

P, ADA = cluster(6), token("ada")
doc, _ = new(P[0], ADA, "Pay in 30 days.")
settle(P)
time.sleep(3)
homes = {it["machine"] for it in ok(P[0], ADA, doc)["replicas"]}
(B, C, _), (D, *_) = ([p for p in P if (p.name in homes) == is_home] for is_home in (True, False))
L = Peer("lap", "lee")
L.join = [B]
L.start()
pin = [R, "pin", doc[6:], "--url", L["url"], "--token", L.token]
wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
time.sleep(4)
cut([B, L], [p for p in P if p is not B])
edit = {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 1000}
ok(L, L.token, doc + "/edits", edit)["saved"] or give_up("not saved")
B.stop(), L.stop()
time.sleep(12)  # the relays hold the edit back until its links have timed out
heal()
time.sleep(3)
"30" in text(C, doc) or give_up("the cut let the edit through")
print("drain:", ok(C, ADMIN, "/cluster/drain", {"machine": B.name}))
time.sleep(5)
print("safe before:", status(C).get("safe"))
shutil.rmtree(L.dir)
L.join = [C if os.environ.get("CONTROL") else D]
L.start()
time.sleep(3)
is_safe = until(lambda: status(C).get("safe"), 15)
found = text(C, doc)
print("safe:", bool(is_safe), found, [it["machine"] for it in status(C)["peers"]])
verdict(is_safe and "60" not in found)
