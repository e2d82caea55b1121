"""A machine joins while a document has lost edits. A backup then brings them back, but a former home keeps its alarm for good.

CONTROL=1 leaves the join out.
"""

import os
import time

from _cluster import ADA, ADMIN, cli, edit, ready, safe, server, servers, start, status, terminate, text_or_error
from _faults import flip
from _peers import TMP, end, need, new, run, until

P = servers()
docs = [new(P[0], ADA, "Pay in 30 days.")[0] for _ in range(6)]
for i, D in enumerate(docs):
    need(edit(P[0], ADA, D, "30", f"sixty{i}x")[0] == 200, "no edit")
safe(P[0], 3)
need(run("backup", "--dir", P[0]["dir"], TMP + "/backup").returncode == 0, "no backup")
terminate(*P)
[flip(p, f"sixty{i}x") for p in P for i in range(6)]
start(P, P)
ready(*P)
lost = lambda: sum(it["lost_changes"] for it in status(P[0]).get("at_risk", []))
need(until(lambda: lost() == 6, 60), "no alarm")
if not os.environ.get("CONTROL"):
    P.append(server(4))
    start(P[3:], P[:3])
    ready(P[3])
time.sleep(5)
terminate(P[-1])
need(run("restore", "--dir", P[-1]["dir"], TMP + "/backup").returncode == 0, "no restore")
start(P[-1:], P[:3])
ready(*P)
is_safe = until(lambda: status(P[0]).get("safe"), 60)
print("every read has the edit:", all("sixty" in text_or_error(p, D) for p in P for D in docs))
print(cli(P[0], ADMIN, "status").stdout)
end("" if is_safe else "the edits are back on all homes, and status still says that no replica has them")
