"""A server dies under a linked laptop, which works on with the others and is then shut. When the server returned, the
laptop was awaited, so `status` was not Safe until it was opened again. One that is shut at once is rightly awaited, and
`status` must say what ends that.
"""

# needs: time, quiet

import time

from _cluster import ADMIN, cli, edit, kill, laptop, ready, safe, servers, start, status, terminate
from _peers import end, need, new, ok, until

P = servers()
L, lee = laptop(9, "lee")
start([L], P)
ready(L)
D, _ = new(P[0], lee, "Pay in 30 days.")
need(until(lambda: not cli(L, lee, "pin", D.split("/")[-1]).returncode, 30), "the laptop cannot pin")
safe(P[1], 3)


def has_met_all():
    return all(replica["in_touch"] for replica in ok(L, lee, D)["replicas"])


def is_awaited():
    return any(peer["awaited"] for peer in status(P[1]).get("peers", []))


need(until(has_met_all, 30), "the laptop does not reach every server")
kill(P[0])
need(until(lambda: edit(L, lee, D, "Pay", "Do pay")[0] == 200, 30), "the laptop takes no edit")
time.sleep(30)
terminate(L)
time.sleep(10)
start(P[:1], P)
ready(P[0])
if not until(lambda: status(P[1]).get("safe"), 30):
    end("status is not Safe: " + cli(P[1], ADMIN, "status").stdout)

start([L], P)
ready(L)
need(until(has_met_all, 30), "the laptop does not reach every server")
time.sleep(5)
kill(P[0], L)
start(P[:1], P)
ready(P[0])
need(until(is_awaited, 30), "the laptop is not awaited")
advice = cli(P[1], ADMIN, "status").stdout
print(advice)
start([L], P)
is_safe = until(lambda: not cli(P[1], ADMIN, "status", "--wait", "30").returncode, 30)
end("" if is_safe and "Bring it online" in advice and "--accept-loss" in advice else "the wait does not end as advised")
