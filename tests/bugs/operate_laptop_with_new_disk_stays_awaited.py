"""A laptop with a new disk stayed "awaited" while online, if a server had restarted once while it was on and once while it was off."""

import shutil
import time

from _cluster import ADA, ADMIN, cli, edit, laptop, ready, safe, servers, start, status, terminate
from _peers import call, end, need, new, until

P = servers()
(A, ANN), (B, BOB) = laptop(101, "ann"), laptop(102, "bob")
start([A, B], P)
ready(A, B)
D, _ = new(P[0], ADA, "Pay in 30 days.")
need(cli(A, ANN, "pin", D[6:]).returncode == 0 and cli(B, BOB, "pin", D[6:]).returncode == 0, "no pins")


def restart_m1():
    time.sleep(3)
    terminate(P[0])
    start(P[:1], P)
    ready(P[0])
    safe(P[0], 3)


restart_m1()
terminate(A)
restart_m1()
shutil.rmtree(A["dir"])
start([A], P)
ready(A)
need(until(lambda: edit(A, ANN, D, "30", "60")[0] == 200, 20), "the laptop does not save")
time.sleep(2)
if until(lambda: status(P[0]).get("safe"), 15):
    end("")
sweep = call(P[0], ADMIN, "/sweeps", {"author": "ann"})[1]
print(cli(P[0], ADMIN, "status").stdout, "A sweep:", sweep.get("complete"), sweep.get("unreachable"))
end("the laptop is online and saves, and is still awaited after 15 s")
