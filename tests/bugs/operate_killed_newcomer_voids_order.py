"""A dead machine is given up, and the cluster says Safe. Later a new server joins, and is killed in its first moments and started again.
The dead machine must not be listed as down again. CONTROL=1: the newcomer is killed only after Safe.
"""

# needs: time

import os
import time

from _cluster import ADA, ADMIN, cli, health, kill, safe, server, servers, start, status
from _peers import end, need, new, until

*P, DEAD = servers((1, 2, 3, 4))
[new(P[0], ADA, "Pay in 30 days.") for _ in range(30)]
safe(P[0], 4)
kill(DEAD)
need(until(lambda: cli(P[0], ADMIN, "drain", "m4").returncode == 0, 30), "not given up")
safe(P[0], 3)
time.sleep(3)
for n, after_s in enumerate((0, 0.02, 0.05, 0.1)):
    P.append(server(5 + n))
    start(P[-1:], P[:3])
    give_up_at = time.time() + 30
    while not health(P[-1]).get("ready"):
        need(time.time() < give_up_at, "the newcomer is not ready")
    safe(P[0], len(P)) if os.environ.get("CONTROL") else time.sleep(after_s)
    kill(P[-1])
    start(P[-1:], P[:3])
    time.sleep(3)
    if not until(lambda: status(P[0]).get("safe"), 20):
        print(after_s, cli(P[0], ADMIN, "status").stdout[:600], cli(P[0], ADMIN, "drain", "m4").stderr)
        end("the order is void")
end("")
