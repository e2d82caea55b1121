"""A person is removed while one server is cut off, and that is saved. The link returns, slowly, with a backlog. The server says `ready`, and
then still lets her read words that a colleague wrote there after the removal. In the control the link is quick.
"""

# needs: time

import random
import time

import _cluster
from _cluster import cluster, cut, heal, settle
from _peers import call, give_up, new, ok, token, verdict, wait_for

ADA, EVE = token("ada"), token("eve")
DELAY, gate = [0], _cluster.Peer.gate


def slow_gate(peer, conn):
    held = gate(peer, conn)
    return lambda: time.sleep(DELAY[0]) or held()


_cluster.Peer.gate = slow_gate
a, b, c = P = cluster()


def seconds_open(delay):
    doc, _ = new(a, ADA, "Start.\nEnd.\n", authors=["ada", "eve"])
    settle(P)
    cut([c], [a, b])
    time.sleep(10)
    for _ in range(30):
        words = " ".join(random.randbytes(4).hex() for _ in range(10_000)) + "\n"
        ok(
            a,
            ADA,
            doc + "/edits",
            {"base": ok(a, ADA, doc + "?brief=true")["version"], "edits": [{"at": 7, "insert": words}]},
        )
    ok(a, ADA, doc + "/share", {"remove": ["eve"]})["saved"] or give_up("the removal is not saved")
    DELAY[0] = delay
    heal()
    wait_for(lambda: call(c, "", "/health")[1].get("ready"), 30, "no link")
    linked, last = time.time(), 0
    ok(c, ADA, doc + "/edits", {"edits": [{"find": "Start.", "replace": "Start. SECRET"}], "wait_ms": 0})
    while time.time() < linked + 60 and "SECRET" in call(c, EVE, doc)[1].get("text", ""):
        last = time.time() - linked
        time.sleep(0.2)
    DELAY[0] = 0
    settle(P, 60)
    print(f"{delay} s for each 64 KiB: her last read of it was {last:.1f} s after the link was back")
    return last


seconds_open(0) and give_up("the control lets her in")
verdict(seconds_open(0.25))
