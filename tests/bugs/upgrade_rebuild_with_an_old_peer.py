"""A rebuilt cluster has a server of release e710879b, which passes on unread what the others' entries say of backups. It must get
Safe, and serve the restored document everywhere."""

# needs: e710879b

import os

from _operate import ADA, cluster, end, kill, ready, start, status, until
from _peers import call, new
from _rebuild import back_up, new_cluster, restore

old = cluster()
doc, _ = new(old[0], ADA, "Pay.")
backup = back_up(old, 0)
kill(*old)
P, eve, ops = new_cluster(10)
[restore(p, backup) for p in P[:2]]
start(P[:2], P)
start(P[2:3], P, binary=os.environ["RETRACT_E710879B"])
ready(*P[:3])
if status(P[2], ops).get("safe"):
    end("it is Safe without its last server")
start(P[3:], P)
ready(P[3])
is_well = until(lambda: all(status(p, ops).get("safe") and call(p, eve, doc)[1].get("text") == "Pay." for p in P), 40)
end("" if is_well else "it does not get Safe with the document")
