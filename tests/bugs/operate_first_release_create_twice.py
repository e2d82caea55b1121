"""A keyed create that ab9a881 took, but had not saved when it was stopped for the upgrade, is sent again to an upgraded server.
Before the first server is back, that leaves at most two documents, each whole. After it is back, it leaves one.
"""

# needs: old

import os
import time

from _operate import ADA, end, need, ready, safe, server, start, stop
from _peers import call, ok

CREATE = {"title": "Terms", "text": "1. Fees. Pay $250,000 in 30 days.\n", "key": "matter-17", "wait_ms": 500}
LATER = {**CREATE, "title": "Lease", "key": "matter-18"}
P = [server(i) for i in (1, 2, 3)]
start(P, P, binary=need(os.environ.get("RETRACT_OLD"), "set RETRACT_OLD"))
ready(*P)
ok(P[0], ADA, "/docs", {"title": "Other", "text": "Other."})
safe(P[0], 3)
time.sleep(3)
stop(*P[1:])
need(all(call(P[0], ADA, "/docs", it)[0] == 202 for it in (CREATE, LATER)), "a create is not answered with 202")
stop(P[0])
start(P[1:], P)
ready(*P[1:])
ok(P[1], ADA, "/docs", {**CREATE, "wait_ms": 30_000})
start(P[:1], P)
safe(P[0], 3)
ok(P[1], ADA, "/docs", {**LATER, "wait_ms": 30_000})
docs = ok(P[0], ADA, "/docs")["docs"]
early, later = (
    [ok(P[0], ADA, f"/docs/{doc['id']}")["text"] for doc in docs if doc["title"] == it["title"]]
    for it in (CREATE, LATER)
)
one = [CREATE["text"]]
end("" if early in (one, 2 * one) and later == one else f"the two creates gave {early} and {later}")
