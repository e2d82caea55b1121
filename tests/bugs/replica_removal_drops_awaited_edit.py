"""An edit is saved on a laptop and one server. The laptop goes off, and that server loses its disk, so `status` awaits the laptop.
Its owner is then taken off the document. `status` must not say Safe until the edit is back.

CONTROL=1: the owner keeps their access.
"""

import os
import subprocess
import time

from _cluster import Peer, cluster, cut, heal, settle, status, text
from _peers import R, give_up, new, ok, token, until, verdict, wait_for

P, L, ADA = cluster(3), Peer("lap", "lee"), token("ada")
L.join = P
L.start()
doc, _ = new(P[0], ADA, "Pay in 30 days.")
pin = [R, "pin", doc[6:], "--url", L["url"], "--token", L.token]
wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
settle(P)
time.sleep(4)
cut([P[0], L], P[1:])
edit = {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 1000}
ok(L, L.token, doc + "/edits", edit)["saved"] or give_up("not saved")
L.stop()
P[0].wipe()
[p.stop() for p in P[1:]]  # so that the relays drop what they hold back
time.sleep(1)
heal()
[p.start() for p in P]
wait_for(
    lambda: any(it["awaited"] for it in status(P[1])["peers"]) and text(P[1], doc), 60, "the laptop is not awaited"
)
print("before:", status(P[1])["safe"], text(P[1], doc))
os.environ.get("CONTROL") or ok(P[1], ADA, doc + "/share", {"authors": ["ada"]})
print("safe with the laptop off:", bool(until(lambda: status(P[1])["safe"], 5)))
L.start()
until(lambda: "60" in text(P[1], doc), 12)
is_safe = until(lambda: status(P[1])["safe"], 5)
print("with the laptop back:", is_safe, text(P[1], doc), "| on the laptop:", text(L, doc, L.token))
verdict(not is_safe or "60" not in text(P[1], doc))
