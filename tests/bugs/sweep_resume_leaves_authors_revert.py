"""A resumed sweep says `complete`, but a revert that the swept author made on the other side of a partition still stands.

CONTROL=1 heals before the sweep. CASE=undo: the author has undone a revert of their own run there instead.
"""

import os

from _known import cluster, cut, heal, need, settle, text
from _peers import new, ok, token, verdict

P = cluster(5)
ADA, BOT = token("ada"), token("bot", "agent", "--reviewer")
doc, version = new(P[0], ADA, "Pay within 30 days.\nThe cap is low.\nLaw of England.\n", replicas=5)


def run(peer, tok, find, replace):
    name = ok(peer, tok, doc + "/runs", {"label": replace})["run"]
    ok(peer, tok, doc + "/edits", {"run": name, "edits": [{"find": find, "replace": replace}]})
    ok(peer, tok, f"{doc}/runs/{name}/close", {})
    return name


own = os.environ.get("CASE") == "undo"
adas = run(P[0], ADA, "30", "45")
run(P[0], BOT, "low", "unlimited")
if own:
    reverted = ok(P[0], BOT, doc + "/reverts", {"run": run(P[0], BOT, "England", "Mars")})["revert"]
settle(P)
cut(P[:3], P[3:])
step = ok(P[3], BOT, f"{doc}/reverts/{reverted}/undo", {}) if own else ok(P[3], BOT, doc + "/reverts", {"run": adas})
need(lambda: step["saved"], 0, "the agent's step was not saved")
if os.environ.get("CONTROL"):
    heal()
    settle(P)
sweep = ok(P[0], ADA, "/sweeps", {"author": "bot"})
print("sweep:", sweep["complete"], sweep["unreachable"])
heal()
settle(P)
resumed = ok(P[0], ADA, f"/sweeps/{sweep['sweep']}/resume", {})
settle(P)
texts = {text(p, doc) for p in P}
print("resume:", resumed["complete"], [(d["state"], d.get("lifts")) for d in resumed["docs"]], texts)
verdict(resumed["complete"] and texts != {"Pay within 45 days.\nThe cap is low.\nLaw of England.\n"})
