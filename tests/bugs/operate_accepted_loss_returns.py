"""`accept-loss` does not last for a document whose first change is lost: `verify` and `backup` still exit 1, and a restart brings the alarm back.

CONTROL=1 damages a later change instead.
"""

import os

from _cluster import ADA, ADMIN, cli, edit, ready, safe, servers, start, status, terminate
from _faults import flip
from _peers import TMP, end, need, new, run, until

P = servers()
new(P[0], ADA, "Another document.")
D, _ = new(P[0], ADA, "Original terms: pay in 30 days.")
need(edit(P[0], ADA, D, "30", "sixty")[0] == 200, "no edit")
safe(P[0], 3)
terminate(*P)
[flip(p, "sixty" if os.environ.get("CONTROL") else "Original terms") for p in P]
start(P, P)
ready(*P)
need(until(lambda: sum(q["damaged"] for q in status(P[0]).get("peers", [])) == 3, 60), "no alarm")
# Each peer takes a second or more for its verdict.
need(until(lambda: cli(P[0], ADMIN, "accept-loss", D[6:]) and status(P[0]).get("safe"), 60), "the loss is not accepted")
until(lambda: all(run("verify", "--dir", p["dir"]).returncode == 0 for p in P), 30)
codes = (
    [run("verify", "--dir", p["dir"]).returncode for p in P],
    run("backup", "--dir", P[0]["dir"], TMP + "/b").returncode,
)
print("verify and backup exit with", codes, "Safe:", status(P[0]).get("safe"))
terminate(P[0])
start(P[:1], P)
ready(P[0])
until(lambda: status(P[0]).get("safe"), 60)
after = cli(P[0], ADMIN, "status")
print("After one restart:", after.stdout)
end("the accepted loss is back" if after.returncode or any(codes[0]) else "")
