"""An agent works on an offline laptop, and is swept there. The sweep is undone on a server, which says `complete`. The laptop comes back,
and the document stays taken back. CONTROL=1: the agent's edit was made while the laptop was online.
"""

import os
import subprocess
import time

from _cluster import Peer, cluster, cut, heal, settle, text
from _peers import R, new, ok, token, verdict, wait_for

P, L = cluster(3), Peer("lap", "lee")
L.join = P
L.start()
doc, _ = new(P[0], L.token, "Pay in 30 days.")
pin = [R, "pin", doc[6:], "--url", L["url"], "--token", L.token]
wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
settle(P)
os.environ.get("CONTROL") or cut([L], P)
ok(L, token("bot", "agent"), doc + "/edits", {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 1000})
cut([L], P)
time.sleep(3)
sweep = ok(L, L.token, "/sweeps", {"author": "bot", "wait_ms": 500})["sweep"]
wait_for(lambda: "30" in text(L, doc, L.token), 20, "the laptop swept nothing")
undo = ok(P[0], L.token, f"/sweeps/{sweep}/undo", {})
print("undo:", undo["complete"], undo["unreachable"], [it["state"] for it in undo["docs"]])
heal()
wait_for(lambda: ok(P[0], L.token, doc + "/reverts")["reverts"], 120, "the laptop stays away")
time.sleep(2)
print("with the laptop back:", text(P[0], doc))
verdict(undo["complete"] and "60" not in text(P[0], doc))
