"""A server dies while its backlog, which ends in a restriction, is on its way. Both healthy servers then answer 503 to everyone who
is not on that unsaved list, until the dead one is back or drained. Sharing the document with them anew does not help.
In the control the backlog has no restriction.
"""

# needs: time

import random
import time

import _cluster
from _cluster import cluster, cut, heal
from _peers import call, give_up, new, ok, token, until, verdict, wait_for

ADA, MAX = token("ada"), token("max")
DELAY, gate = [0], _cluster.Peer.gate


def slow_gate(peer, conn):
    held = gate(peer, conn)
    return lambda: time.sleep(DELAY[0]) or held()


_cluster.Peer.gate = slow_gate


def is_locked(restricts):
    a, b, c = cluster(3, "--grace", "15s")
    doc, base = new(a, ADA, "Start.\nEnd.\n")
    _cluster.settle([a, b, c])
    cut([a], [b, c])
    wait_for(lambda: not call(a, "", "/health")[1]["ready"], 20, "no cut")
    for _ in range(20):
        words = " ".join(random.randbytes(4).hex() for _ in range(10_000)) + "\n"
        base = ok(a, ADA, doc + "/edits", {"base": base, "edits": [{"at": 7, "insert": words}], "wait_ms": 0})[
            "version"
        ]
    if restricts:
        ok(a, ADA, doc + "/share", {"authors": ["ada"], "wait_ms": 100})
    DELAY[0] = 0.25
    heal()
    wait_for(lambda: all(len(_cluster.text(p, doc) or "") > 100 for p in (b, c)), 30, "the backlog does not begin")
    a.stop()
    DELAY[0] = 0
    time.sleep(5)
    print("its readers on a healthy server:", ok(b, ADA, doc + "/access")["authors"])
    print("Max reads:", [call(p, MAX, doc + "?brief=true")[0] for p in (b, c)])
    ok(b, ADA, doc + "/share", {"authors": ["ada", "max"]})["saved"] or give_up("the share is not saved")
    opens = until(lambda: all(call(p, MAX, doc + "?brief=true")[0] == 200 for p in (b, c)), 30, 1)
    print("after a saved share with him:", str(call(b, MAX, doc + "?brief=true&stale=true"))[:150])
    b.stop(), c.stop()
    return not opens


is_locked(False) and give_up("the control is locked")
verdict(is_locked(True))
