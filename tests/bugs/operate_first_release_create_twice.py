"""A keyed create that ab9a881 took, but had not saved when it was stopped for the upgrade, is sent again to an upgraded server.
When the first server is back, there are two documents.
"""

# open, shows sometimes: keyed-create-across-upgrade
# needs: old

import os
import time

from _operate import ADA, end, need, ready, safe, server, start, stop
from _peers import call, ok

CREATE = {"title": "Terms", "text": "1. Fees. Pay $250,000 in 30 days.\n", "key": "matter-17", "wait_ms": 500}
P = [server(i) for i in (1, 2, 3)]
start(P, P, binary=need(os.environ.get("RETRACT_OLD"), "set RETRACT_OLD"))
ready(*P)
ok(P[0], ADA, "/docs", {"title": "Other", "text": "Other."})
safe(P[0], 3)
time.sleep(3)
stop(*P[1:])
need(call(P[0], ADA, "/docs", CREATE)[0] == 202, "the create is not answered with 202")
stop(P[0])
start(P[1:], P)
ready(*P[1:])
ok(P[1], ADA, "/docs", {**CREATE, "wait_ms": 30_000})
start(P[:1], P)
safe(P[0], 3)
count = sum(doc["title"] == "Terms" for doc in ok(P[0], ADA, "/docs")["docs"])
end(f"one keyed create gave {count} documents" if count != 1 else "")
