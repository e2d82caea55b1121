"""A revert of an author that lifts many of their reverts shows in part on the servers, and stays so while its laptop is off.

A laptop takes the author back offline, is online over a slow line for a moment, and is closed. CONTROL=1: the author
made edits and not reverts.
"""

# needs: time

import os
import time

import _cluster
from _cluster import Peer, cli, cluster, cut, heal, settle, text
from _peers import call, new, ok, token, until, verdict, wait_for

N, SLOW = int(os.environ.get("N", "1500")), []
REASON = "The agent took back agreed wording without being asked. " * int(os.environ.get("WORDY", "4"))


def gate(peer, conn):
    who = _cluster.caller_of(conn)
    return lambda: (who in SLOW and time.sleep(0.2)) or (who, peer) in _cluster.CUT


Peer.gate = gate
P = cluster(3)
laptop = Peer("lap", "ada")
laptop.join = P
laptop.start()
ADA, BOT = laptop.token, token("bot", "agent", "--reviewer")
doc, _ = new(P[0], ADA, "".join(f"Clause old{i} applies.\n" for i in range(N)))
for i in range(N):
    run = ok(P[0], ADA, doc + "/runs", {"label": "work"})["run"]
    ok(P[0], ADA, doc + "/edits", {"run": run, "edits": [{"find": f"old{i}", "replace": f"new{i}"}]})
    if os.environ.get("CONTROL"):
        ok(P[0], BOT, doc + "/edits", {"edits": [{"find": f"new{i}", "replace": f"old{i}"}]})
    else:
        ok(P[0], BOT, doc + "/reverts", {"run": run})
wait_for(lambda: cli(laptop, ADA, "pin", doc[6:]).returncode == 0, 30, "no pin")
settle(P)
restored = lambda peer: text(peer, doc, ADA).count("new")
cut([laptop], P)
wait_for(lambda: call(laptop, "", "/health")[1].get("reason") == "cut_off", 30, "the laptop stays in touch")
ok(laptop, ADA, doc + "/reverts", {"author": "bot", "reason": REASON, "wait_ms": 1000})
wait_for(lambda: restored(laptop) == N, 5, "the revert did nothing")
SLOW.append(laptop)
heal()
wait_for(lambda: until(lambda: restored(P[0]), 30, 0.01), 0, "nothing arrived")
laptop.stop()
cut([laptop], P)
time.sleep(5)
shown = [restored(p) for p in P]
print(f"one request restored {N} edits; the servers show {shown}; safe: {_cluster.status(P[0])['safe']}")
verdict(any(0 < count < N for count in shown))
