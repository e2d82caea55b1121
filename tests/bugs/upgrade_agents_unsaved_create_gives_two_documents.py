"""An agent's keyed create that ff5ea87e took, but had not saved when it was stopped for the upgrade, is sent again to an upgraded
server. That gives it another ID, so there are two documents. In the control it is a person's."""

# open: K22
# needs: ff5ea87e

import os

from _operate import ADA, end, mint, need, ready, safe, server, start, stop
from _peers import call, ok

CREATE = {"text": "Pay in 30 days.\n", "key": "matter-17"}
CALLERS = {"Ada's": ADA, "The agent's": mint("bot", "agent")}
P = [server(i) for i in (1, 2, 3)]
start(P, P, binary=need(os.environ.get("RETRACT_FF5EA87E"), "set RETRACT_FF5EA87E"))
ready(*P)
ok(P[0], ADA, "/docs", {"title": "Other", "text": "Other."})
for peer in P:
    safe(peer, 3)
stop(*P[1:])
for title, token in CALLERS.items():
    need(
        any(call(P[0], token, "/docs", {**CREATE, "title": title, "wait_ms": 500})[0] == 202 for _ in range(60)),
        "no 202",
    )
stop(P[0])
start(P[1:], P)
ready(*P[1:])
for title, token in CALLERS.items():
    ok(P[1], token, "/docs", {**CREATE, "title": title, "wait_ms": 30_000})
start(P[:1], P)
safe(P[0], 3)
titles = [doc["title"] for doc in ok(P[0], ADA, "/docs")["docs"]]
need(titles.count("Ada's") == 1, "the control")
end("" if titles.count("The agent's") == 1 else f"the documents are {titles}")
