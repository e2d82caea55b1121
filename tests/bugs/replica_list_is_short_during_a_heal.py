"""While a partition heals, a list with no `unreachable` lacks documents whose rename (MODE=share: whose share) was saved
on two machines long before. The server that was cut off has a later, unsaved run in them. CONTROL=1 leaves that run out.
"""

import os
import time

import _cluster
from _cluster import Peer, cut, heal, settle
from _peers import call, new, ok, token, verdict

SHARE, COUNT, slow, gate = os.environ.get("MODE") == "share", 100, False, Peer.gate
CONTROL = os.environ.get("CONTROL")


def slow_gate(self, conn):
    held, who = gate(self, conn), _cluster.caller_of(conn)
    # At most 64 KiB each 20 ms to and from the third server, which only makes the heal last longer
    return lambda: (slow and P[0] in (who, self) and time.sleep(0.02)) or held()


Peer.gate = slow_gate
P = _cluster.cluster(3)
ada, bob = token("ada"), token("bob")
ok(P[1], bob, "/me")
docs = [new(P[1], ada, "Pay in 30 days.", **({"authors": ["ada"]} if SHARE else {}))[0] for _ in range(COUNT)]
settle(P)
for doc in docs:
    ok(P[0], ada, doc)
cut(P[:1], P[1:])
time.sleep(3)
for doc in docs:
    change = ("/share", {"authors": ["ada", "bob"]}) if SHARE else ("/rename", {"title": "Merger"})
    ok(P[1], ada, doc + "/edits", {"edits": [{"find": "Pay", "replace": "Pay " + os.urandom(25_000).hex()}]})
    assert ok(P[1], ada, doc + change[0], change[1])["saved"]
for doc in [] if CONTROL else docs:
    ok(P[0], ada, doc + "/edits", {"edits": [{"find": "30", "replace": os.urandom(25_000).hex()}], "wait_ms": 0})
slow, began, counts = True, time.time(), []
heal()
while time.time() - began < 6:
    status, page = call(P[1], bob, "/docs?limit=1000" + ("" if SHARE else "&q=Merger"))
    if status == 200 and page["unreachable"] == [] and page["whole"] and not page.get("next"):
        counts.append(len(page["docs"]))
short = [count for count in counts if count < COUNT]
print(len(counts), "whole lists with no `unreachable`; of", COUNT, "documents, the short ones had", short)
verdict(short)
