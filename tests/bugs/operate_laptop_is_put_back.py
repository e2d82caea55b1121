"""An edit is saved on a laptop and one server, and both die. The laptop's disk is put back to a copy from its last run, and it comes online.
The server is then given up with no flag, and `status` says Safe without the edit.

CONTROL=1: the laptop gets an empty folder instead, and the drain is refused.
"""

import os
import shutil
import subprocess
import time

from _cluster import ADMIN, Peer, cluster, cut, heal, settle, status, text
from _peers import R, call, give_up, new, ok, token, until, verdict, wait_for

P, ADA = cluster(4), token("ada")
doc, _ = new(P[0], ADA, "Pay in 30 days.")
settle(P)
time.sleep(3)
homes = {it["machine"] for it in ok(P[0], ADA, doc)["replicas"]}
B, C, _ = (p for p in P if p.name in homes)
L = Peer("lap", "lee")
L.join = [B]
L.start()
pin = [R, "pin", doc[6:], "--url", L["url"], "--token", L.token]
wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
time.sleep(4)
shutil.copytree(L.dir, L.dir + ".copy")
cut([B, L], [p for p in P if p is not B])
edit = {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 1000}
ok(L, L.token, doc + "/edits", edit)["saved"] or give_up("not saved")
B.stop(), L.stop()
time.sleep(12)  # the relays hold the edit back until its links have timed out
heal()
time.sleep(3)
"30" in text(C, doc) or give_up("the cut let the edit through")
shutil.rmtree(L.dir)
os.environ.get("CONTROL") or os.rename(L.dir + ".copy", L.dir)
L.join = P
L.start()
time.sleep(5)
print("drain:", call(C, ADMIN, "/cluster/drain", {"machine": B.name})[0])
is_safe = until(lambda: status(C).get("safe"), 15)
found = text(C, doc)
print("safe:", bool(is_safe), found, [it["machine"] for it in status(C)["peers"]])
verdict(is_safe and "60" not in found)
