"""Five replicas, and a partition of two from three. The agent's edit is saved on one side, and a share with Bob on the other. While that heals
over a slow link, no one copy has both, so Bob's sweep finds nothing and is `complete`.
CONTROL=1 shares before the partition.
"""

import os
import time

import _cluster
from _cluster import Peer, cut, heal, settle
from _peers import call, new, ok, token, verdict, wait_for

slow, gate, CONTROL = False, Peer.gate, os.environ.get("CONTROL")


def slow_gate(self, conn):
    held, who = gate(self, conn), _cluster.caller_of(conn)
    # At most 64 KiB each 0.1 s on each link between the two sides
    return lambda: (slow and (who in P[:2]) != (self in P[:2]) and time.sleep(0.1)) or held()


Peer.gate = slow_gate
P = _cluster.cluster(5)
ada, bob, bot = token("ada"), token("bob"), token("bot", "agent")
ok(P[2], bob, "/me"), ok(P[2], bot, "/me")
docs = [
    new(P[2], ada, "Pay in 30 days.", replicas=5, authors=["ada", "bot", *["bob"] * bool(CONTROL)])[0]
    for _ in range(60)
]
settle(P)
for doc in docs:
    ok(P[0], bot, doc)
cut(P[:2], P[2:])
time.sleep(3)
for doc in docs:
    ok(P[0], ada, doc + "/edits", {"edits": [{"find": "in", "replace": "in " + os.urandom(25_000).hex()}]})
    assert ok(P[0], bot, doc + "/edits", {"edits": [{"find": "days", "replace": "weeks"}]})["saved"]
    ok(P[2], ada, doc + "/edits", {"edits": [{"find": "Pay", "replace": "Pay " + os.urandom(25_000).hex()}]})
    assert ok(P[2], ada, doc + "/share", {"authors": ["ada", "bob", "bot"]})["saved"]
slow = True
heal()
wait_for(lambda: call(P[2], bob, "/docs?limit=1&q=none")[1].get("unreachable") == [], 30, "no heal")
reply = call(P[2], bob, "/sweeps", {"author": "bot", "wait_ms": 60_000}, 90)[1]
slow = False
time.sleep(3)
settle(P)
left = sum("weeks" in ok(P[2], bob, doc)["text"] for doc in docs)
print("complete:", reply["complete"], "listed:", len(reply["docs"]), "still with the agent's edit:", left)
verdict(reply["complete"] and left)
