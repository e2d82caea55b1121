"""After a key leak the first server, which has no --join, gets a new disk and the new key. `init` has left its ticket, so it denies the cluster's documents."""

# open: new-key-founds-a-cluster

import shutil

from _operate import ADA, edit, end, init, mint, need, ready, safe, server, start, stop
from _peers import call, new

P = [server(i) for i in (1, 2, 3)]
start(P[:1], [])
start(P[1:], P[:1])
ready(*P)
safe(P[0], 3)
D, _ = new(P[0], ADA, "Pay in 30 days.")
need(edit(P[0], mint("bot", "agent"), D, "30", "999")[0] == 200, "no edit")
stop(*P)
key = init("new-key")
admin, P[0]["key"] = mint("ops", "admin", key=key), key
shutil.rmtree(P[0]["dir"])
start(P[:1], [])
ready(P[0])
new(P[0], admin, "A first note.", wait_ms=0)
page, sweep = call(P[0], admin, "/docs")[1], call(P[0], admin, "/sweeps", {"author": "bot"})[1]
print(f"list: {page}\nsweep complete: {sweep.get('complete')}\nread: {call(P[0], admin, D)[0]}")
end("an empty server vouches for the cluster" if page.get("whole") or sweep.get("complete") else "")
