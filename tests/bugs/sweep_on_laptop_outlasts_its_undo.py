"""A sweep is begun on an offline laptop. It is undone on a server, which says `complete` and `restored`.
The laptop comes online, and the document is taken back after all.
"""

import subprocess

from _known import Peer, R, cluster, cut, heal, need, settle, text
from _peers import new, ok, token, verdict

P, L = cluster(3), Peer("lap", "lee")
L.join = P
L.start()
doc, _ = new(P[0], L.token, "Pay in 30 days.")
ok(P[0], token("bot", "agent"), doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
pin = [R, "pin", doc[6:], "--url", L["url"], "--token", L.token]
need(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
settle(P)
cut([L], P)
sweep = ok(L, L.token, "/sweeps", {"author": "bot", "wait_ms": 500})["sweep"]
need(lambda: "30" in text(L, doc, L.token), 20, "the laptop swept nothing")
undo = ok(P[0], L.token, f"/sweeps/{sweep}/undo", {})
print("undo:", undo["complete"], undo["unreachable"], [it["state"] for it in undo["docs"]], text(P[0], doc))
heal()
need(lambda: ok(P[0], L.token, doc + "/reverts")["reverts"], 120, "the laptop stays away")
print("with the laptop back:", text(P[0], doc))
verdict("60" not in text(P[0], doc))
