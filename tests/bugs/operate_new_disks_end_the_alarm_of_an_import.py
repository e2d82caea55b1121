"""A document's import is damaged on every disk. Once those have been replaced, `status` says Safe, though nobody accepted the loss."""

import glob
import shutil

from _operate import ADA, cluster, end, need, ready, safe, start, status, stop, until
from _peers import new

P = cluster()
new(P[0], ADA, "Pay ninetynine.\n")
new(P[0], ADA, "Other.\n")
safe(P[0], 3)
stop(*P)
for p in P:
    with open(glob.glob(p["dir"] + "/log-*1")[0], "r+b") as log:
        log.seek(log.read().index(b"ninetynine"))
        log.write(b"#")
start(P, P)
need(until(lambda: any(doc["lost_changes"] for doc in status(P[0]).get("at_risk", [])), 60), "no alarm")
for p in P:
    stop(p)
    shutil.rmtree(p["dir"])
    start([p], P)
    ready(p)
end("status says Safe" if until(lambda: status(P[0]).get("safe"), 60) else "")
