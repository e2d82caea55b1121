"""A sweep is `complete`, and a list `whole`, although servers hold saved work in scope that waits for a lost change.

When the manual's restore brings that work back, it shows. HIT=label damages the opening of the agent's run,
HIT=firstword the import, and HIT=nothing is the control.
"""

import glob
import os
import time

from _operate import ADA, cluster, edit, end, mint, need, ready, run, safe, start, status, stop, text, until
from _peers import TMP, new, ok

HIT = os.environ.get("HIT", "label")
P, BOT = cluster(), mint("bot", "agent")
D, _ = new(P[0], ADA, "Pay in 30 days, firstword.\nThe term is one year.\n")
r = ok(P[0], BOT, D + "/runs", {"label": "label"})["run"]
need(edit(P[0], BOT, D, "one year", "ROGUE years", run=r)[0] == 200, "not saved")
ok(P[0], BOT, f"{D}/runs/{r}/close", {})
safe(P[0], 3)
run("backup", "--dir", P[0]["dir"], TMP + "/b")
stop(*P)
for p in P if HIT != "nothing" else []:
    with open(glob.glob(p["dir"] + "/log-*1")[0], "r+b") as log:
        log.seek(log.read().index(HIT.encode()))
        log.write(b"#")
start(P, P)
ready(*P)
need(HIT == "nothing" or until(lambda: any(d["lost_changes"] for d in status(P[0])["at_risk"]), 20), "no alarm")
time.sleep(2)
listed, sweep = ok(P[0], ADA, "/docs"), ok(P[0], ADA, "/sweeps", {"author": "bot"})
stop(P[0])
run("restore", "--dir", P[0]["dir"], TMP + "/b")
start(P[:1], P)
ready(P[0])
safe(P[0], 3)
wrong = []
if not listed["docs"] and not listed["unreachable"]:
    wrong.append(f"the list was empty, with nobody unreachable and whole: {listed['whole']}")
if sweep["complete"] and "ROGUE" in text(P[1], D):
    wrong.append(f"the sweep was complete with {len(sweep['docs'])} documents, and the text is {text(P[1], D)!r}")
end("; ".join(wrong))
