"""A laptop crashes just after an offline edit that was never saved. A server gets a new disk, and the laptop's owner is taken off
that document. The laptop comes online, and stays awaited.
"""

# needs: time

import subprocess

from _cluster import Peer, cluster, cut, heal, settle, status
from _peers import R, call, give_up, new, ok, token, until, verdict, wait_for

P, L, ADA = cluster(3), Peer("lap", "lee"), token("ada")
L.join = P
L.start()
doc, _ = new(P[0], ADA, "Pay in 30 days.")
pin = [R, "pin", doc[6:], "--url", L["url"], "--token", L.token]
wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 60, "no pin")
settle(P, 120)
cut([L], P)
if ok(L, L.token, doc + "/edits?stale=true", {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 0})["saved"]:
    give_up("the edit was saved")
L.stop()
P[0].wipe()
P[0].start()
wait_for(lambda: call(P[1], ADA, doc + "/share", {"authors": ["ada"]})[0] == 200, 60, "no share")
heal()
L.start()
wait_for(lambda: call(L, "", "/health")[1].get("ready"), 60, "the laptop is not online")
is_safe = until(lambda: status(P[1]).get("safe"), 30)
print([(it["machine"], it["up"], it["awaited"]) for it in status(P[1])["peers"]])
verdict(not is_safe)
