"""After a key leak the first server, which has no --join, gets a new disk and the new key. It must not deny the cluster's documents."""

import shutil
import time

from _cluster import ADA, FOUNDED, edit, init, ready, safe, server, start, terminate
from _peers import call, end, need, new, token, until

P = [server(i) for i in (1, 2, 3)]
start(P[:1], [])
start(P[1:], P[:1])
ready(*P)
safe(P[0], 3)
D, _ = new(P[0], ADA, "Pay in 30 days.")
need(edit(P[0], token("bot", "agent"), D, "30", "999")[0] == 200, "no edit")
terminate(*P)
key = init("new-key")
FOUNDED.add(key)
admin, P[0]["key"] = token("ops", "admin", key=key), key
shutil.rmtree(P[0]["dir"])
start(P[:1], [])
need(until(lambda: call(P[0], "", "/health")[0] in (200, 503), 20), "no start")
time.sleep(4)
created = call(P[0], admin, "/docs", {"title": "t", "text": "A first note.", "wait_ms": 0})[0]
page, sweep = call(P[0], admin, "/docs")[1], call(P[0], admin, "/sweeps", {"author": "bot"})[1]
print(f"list: {page}\nsweep complete: {sweep.get('complete')}\nread: {call(P[0], admin, D)[0]}")
end("an empty server vouches for the cluster" if page.get("whole") or sweep.get("complete") or created != 503 else "")
