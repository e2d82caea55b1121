"""The undo of a running `previewed` sweep is `complete` on a server that its record has yet to reach, and the sweep goes on.

No fault. A sweep begins on a server in a far office and answers 202 at once. A reviewer in the main office undoes it.
CONTROL=1 gives the record a second to arrive.
"""

# needs: time

import os
import time
from concurrent.futures import ThreadPoolExecutor

import _cluster
from _cluster import cluster, settle, text
from _peers import new, ok, token, verdict

N, FAR = int(os.environ.get("DOCS", "200")), []


def gate(peer, conn):
    who = _cluster.caller_of(conn)
    return lambda: time.sleep(0.15) if who in FAR or peer in FAR else None


_cluster.Peer.gate = gate
P = cluster(5)
ADA, BOT = token("ada"), token("bot", "agent")


def make(i):
    doc, _ = new(P[i % 5], ADA, "Pay within 30 days.")
    ok(P[i % 5], BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    return doc


docs = list(ThreadPoolExecutor(8).map(make, range(N)))
settle(P)
preview = ok(P[4], ADA, "/sweeps", {"author": "bot", "dry_run": True})["preview"]
FAR.append(P[4])
sweep = ok(P[4], ADA, "/sweeps", {"author": "bot", "previewed": preview, "wait_ms": 0})
time.sleep(1 if os.environ.get("CONTROL") else 0)
undo = ok(P[0], token("ben"), f"/sweeps/{sweep['sweep']}/undo", {"wait_ms": 60000})
time.sleep(10)
FAR.clear()
settle(P)
gone = sum("60" not in text(P[0], doc) for doc in docs)
print(
    f"sweep complete: {sweep['complete']}; undo complete: {undo['complete']}; {gone} of {N} documents stay taken back"
)
verdict(undo["complete"] and gone)
