"""Reads of a document with lost edits do not say `lost_changes` on a new holder, and new disks end the alarm unasked.

MODE=restart is the control, MODE=join adds servers, and the default replaces disks one at a time.
"""

import glob
import os
import shutil
import time

from _cluster import ADA, edit, kill, ready, safe, server, servers, start, status, terminate
from _peers import call, end, need, new, until

MODE = os.environ.get("MODE", "disk")
P = servers()
D, _ = new(P[0], ADA, "Pay in 30 days.\n")
need(edit(P[0], ADA, D, "30", "ninetynine")[0] == 200 and edit(P[0], ADA, D, "Pay", "Settle")[0] == 200, "not saved")
safe(P[0], 3)
terminate(*P)
for p in P:
    with open(glob.glob(p["dir"] + "/log-*1")[0], "r+b") as log:
        log.seek(log.read().index(b"ninetynine"))
        log.write(b"#")
start(P, P)
need(until(lambda: all(call(p, ADA, D)[1].get("lost_changes") for p in P), 20), "no alarm")
need(until(lambda: any(doc["lost_changes"] for doc in status(P[0]).get("at_risk", [])), 30), "no loss")

wrong = []


def look(peers, when):
    time.sleep(4)
    for p in peers:
        code, r = call(p, ADA, D)
        if code == 200 and not r.get("lost_changes"):
            in_touch = all(it["in_touch"] for it in r["replicas"])
            wrong.append(f"{when}: {p['machine']} gives {r['text']!r} without lost_changes, all in touch: {in_touch}")
    if status(peers[0]).get("safe"):
        wrong.append(f"{when}: status says Safe, and nobody accepted the loss")


if MODE == "join":
    N = [server(i) for i in range(4, 9)]
    start(N, P)
    ready(*N)
    look(P + N, "after joins")
else:
    for p in P:
        kill(p)
        if MODE == "disk":
            shutil.rmtree(p["dir"])
        start([p], P)
        ready(p)
        look(P, f"after {p['machine']}'s {MODE}")
end("\n".join(wrong))
