"""While any two machines are down, a document that is created on an online laptop is never saved, although all its
homes are up.
"""

# needs: time

import time

from _cluster import health, kill, laptop, ready, safe, server, start
from _peers import each, end, need, ok
from _writers import homes

P = [server(i) for i in range(1, 8)]
start(P, P[:3], "--grace", "2s")
L, eve = laptop(20, "eve")
start([L], P[:3])
ready(*P, L)
safe(P[0], 7)
need(ok(L, eve, "/docs", {"title": "t", "text": "x"})["saved"], "the laptop saves nothing")
kill(*P[5:])
time.sleep(8)
made = each(lambda i: ok(L, eve, "/docs", {"title": "t", "text": "Pay 30 days.", "wait_ms": 15_000}), range(10))
need(not any({"m6", "m7"} & set(homes(it)) for it in made), "the dead machines are still homes")
unsaved = sum(not it["saved"] for it in made)
print(f"{unsaved} of 10 were not saved in 15 s; the laptop's health is {health(L)}")
end(unsaved and "a laptop's new documents stay on the laptop alone, because of two machines that never held them")
