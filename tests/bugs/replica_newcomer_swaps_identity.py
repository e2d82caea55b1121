"""A second laptop with the same owner and `machine` swaps identities with the running one. Neither is named a twin, and
the first loses its pins.
"""

import time

from _cluster import ADA, cli, health, kill, laptop, ready, server, start, status
from _peers import call, end, need, new

P = [server(i) for i in (1, 2, 3)]
start(P, P)
ready(*P)
L, eve = laptop(20, "eve")
start([L], P)
ready(L)
D, _ = new(P[0], ADA, "Pay 30 days.")
need(cli(L, eve, "pin", D[6:]).returncode == 0, "no pin")
time.sleep(2)
M, other = laptop(21, "eve")
M["machine"] = L["machine"]
start([M], P)
time.sleep(8)
pins = call(L, eve, "/pins")[1].get("docs")
print("first:", health(L), pins, "second:", health(M), call(M, other, "/pins")[1], "twins:", status(P[0]).get("twins"))
kill(*P)
code = call(L, eve, D + "?stale=true")[0]
print("offline, the first laptop answers", code)
end((pins != [D[6:]] or code != 200) and "the laptop that was running first has lost its pinned document")
