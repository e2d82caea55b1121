"""One bad byte on one server, in an edit that was never saved, stops the drain of a healthy server and fails every backup.

CONTROL=1 leaves the damage out.
"""

# needs: time

import os
import subprocess

from _cluster import ADA, ADMIN, cli, edit, ready, safe, server, servers, start, status, terminate
from _faults import flip
from _peers import end, need, new, run, until

CONTROL = os.environ.get("CONTROL")
P = servers()
D, _ = new(P[0], ADA, "Pay in 30 days.")
safe(P[0], 3)
terminate(*P[1:])
for find, replace in ("30", "ninetynine"), ("Pay", "Settle"):
    need(until(lambda: edit(P[0], ADA, D, find, replace, "?stale=true", wait_ms=10)[0] == 202, 60), "no edit")
terminate(P[0])
CONTROL or flip(P[0], "ninetynine")
start(P, P)
ready(*P)
need(CONTROL or until(lambda: any(it["lost_changes"] for it in status(P[0]).get("at_risk", [])), 90), "no alarm")
shared = CONTROL or until(lambda: [it["damaged"] for it in status(P[0]).get("peers", [])] == [1, 1, 1], 60)
need(shared, "the alarm does not reach m2")
N = [server(4), server(5)]
start(N, P)
ready(*N)
wrong = []
if run("backup", "--dir", P[1]["dir"], P[1]["dir"] + ".backup").returncode:
    wrong.append("the backup of the healthy m2 fails")
try:
    print(cli(P[2], ADMIN, "drain", "m2", timeout=30).stdout)
except subprocess.TimeoutExpired as late:
    wrong.append(f"the drain of the healthy m2 does not end: {late.stdout} {late.stderr}")
end("; ".join(wrong))
