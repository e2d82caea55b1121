"""The undo of a sweep writes a revert and an undo in a document that the sweep never reached. That lifts a lawyer's own revert,
made meanwhile on an offline laptop. With CASE=agent the second step is refused: the reply is 403, and the revert stays.

CONTROL=1: the laptop is back before the undo, or with CASE=agent, nobody has taken back a clause.
"""

import os
import subprocess
import time

from _cluster import Peer, cluster, cut, heal, settle, text
from _peers import R, call, new, ok, token, verdict, wait_for

AGENT, CONTROL = os.environ.get("CASE") == "agent", os.environ.get("CONTROL")
P = cluster(3)
ADA, BOT = token("ada"), token("bot", "agent")
doc, _ = new(P[0], ADA, "1. Pay within 30 days.\n\n2. The cap is low.\n")
settle(P)
cut([P[2]], P[:2])
time.sleep(3)
run = ok(P[0], BOT, doc + "/runs", {"label": "x"})["run"]
for find, replace in ("30", "60"), ("low", "high"):
    ok(P[0], BOT, doc + "/edits", {"run": run, "edits": [{"find": find, "replace": replace}]})
ok(P[0], BOT, f"{doc}/runs/{run}/close", {})
time.sleep(1)
sweeper = BOT if AGENT else ADA
undo = f"/sweeps/{ok(P[2], sweeper, '/sweeps', {'author': 'bot', 'wait_ms': 300})['sweep']}/undo"
heal()
settle(P)
if AGENT:
    CONTROL or ok(P[0], ADA, doc + "/reverts", {"run": run, "clause": "2"})
    before = text(P[0], doc)
    print(call(P[0], BOT, undo, {})[0])
else:
    laptop = Peer("lap", "lee")
    laptop.join = P
    laptop.start()
    pin = [R, "pin", doc[6:], "--url", laptop["url"], "--token", laptop.token]
    wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
    cut([laptop], P)
    time.sleep(4)
    revert = ok(laptop, laptop.token, doc + "/reverts", {"run": run, "wait_ms": 300})["revert"]
    before = text(laptop, doc, laptop.token)
    has_arrived = lambda: any(it["revert"] == revert for it in ok(P[0], ADA, doc + "/reverts")["reverts"])
    if CONTROL:
        heal()
        wait_for(has_arrived, 30, "the revert did not arrive")
    print(ok(P[0], ADA, undo, {})["complete"])
    heal()
    wait_for(has_arrived, 30, "the revert did not arrive")
print(repr(before), repr(text(P[0], doc)))
verdict(text(P[0], doc) != before)
