"""The keyed retry of a revert of an author names nobody as `unreachable`, though it left a saved run standing.

The first try is on a cut-off server and gets 202, so the client sends it again. CONTROL=1 heals before the first try.
"""

import os
import time

from _cluster import cluster, cut, heal, settle, text
from _peers import call, new, ok, token, verdict, wait_for

P = cluster(3)
ADA, BOT = token("ada"), token("bot", "agent")
doc, _ = new(P[0], ADA, TEXT := "Pay within 30 days.\nThe cap is low.\n")
ok(P[0], BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
settle(P)
cut(P[:1], P[1:])
run = ok(P[1], BOT, doc + "/runs", {"label": "cap"})["run"]
made = ok(P[1], BOT, doc + "/edits", {"run": run, "edits": [{"find": "low", "replace": "unlimited"}]})
wait_for(lambda: made["saved"], 0, "the edit was not saved")
if os.environ.get("CONTROL"):
    heal()
    settle(P)
request = {"author": "bot", "key": "once"}
status, first = call(P[0], ADA, doc + "/reverts", request)
print("first:", status, first.get("unreachable"))
heal()
settle(P)
time.sleep(2)
status, again = call(P[0], ADA, doc + "/reverts", request)
print("retry:", status, again["saved"], again.get("unreachable"), repr(text(P[0], doc)))
verdict(not again.get("unreachable") and text(P[0], doc) != TEXT)
