"""A document's import is damaged on every disk. Once those have been replaced, `status` says Safe, though nobody accepted the loss."""

import glob
import shutil

from _cluster import ADA, ready, safe, servers, start, status, terminate
from _peers import end, need, new, until

P = servers()
new(P[0], ADA, "Pay ninetynine.\n")
new(P[0], ADA, "Other.\n")
safe(P[0], 3)
terminate(*P)
for p in P:
    with open(glob.glob(p["dir"] + "/log-*1")[0], "r+b") as log:
        log.seek(log.read().index(b"ninetynine"))
        log.write(b"#")
start(P, P)
need(until(lambda: any(doc["lost_changes"] for doc in status(P[0]).get("at_risk", [])), 60), "no alarm")
for p in P:
    terminate(p)
    shutil.rmtree(p["dir"])
    start([p], P)
    ready(p)
end("status says Safe" if until(lambda: status(P[0]).get("safe"), 60) else "")
