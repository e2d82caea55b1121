"""A laptop starts in reach of a rebuilt cluster that awaits its last server. A read of its pinned document then waits
30 s for its 503, which is due after 5 s.

In the control the laptop reaches no server."""

# needs: time

import time

from _cluster import ADA, cli, kill, laptop, ready, servers, start, terminate
from _peers import call, end, need, new, until
from _rebuild import back_up, new_cluster, restore

old = servers()
L, lee = laptop(9, "lee")
start([L], old)
ready(L)
doc, _ = new(old[0], ADA, "Pay.")
need(cli(L, lee, "pin", doc[6:]).returncode == 0, "no pin")
backup = back_up(old, 0)
kill(*old)
terminate(L)
P, _, _ = new_cluster(10)
renewed, lee = laptop(9, "lee", P[0]["key"])
L["key"] = renewed["key"]
restore(P[0], backup)


def answers():
    start([L], P)
    need(until(lambda: call(L, lee, "/me")[0] == 200, 20), "the laptop does not start")
    time.sleep(2)
    began, (status, reply) = time.time(), call(L, lee, doc, timeout=40)
    took = time.time() - began
    print(f"after {took:.1f} s: {status} {str(reply)[:120]}")
    terminate(L)
    return status in (200, 503) and took < 10


need(answers(), "the control")
start(P[:3], P)
ready(*P[:3])
end("" if answers() else "the read hangs")
