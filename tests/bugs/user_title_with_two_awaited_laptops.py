"""Two laptops are off, each with one private document pinned, when a server gets a new disk. All three servers are up again.
A third person must still be able to name a document by its title. CONTROL=1: the disk is kept.
CASE=restart: no disk is lost. All machines are stopped cleanly together, and the servers start again.
"""

# needs: time

import os
import subprocess
import time

from _cluster import Peer, cluster, settle
from _peers import R, call, new, ok, token, verdict, wait_for


def cli(peer, tok, *args):
    line = [R, *args, "--url", peer["url"], "--token", tok]
    return subprocess.run(line, capture_output=True, text=True, check=False)


P, ADA, laptops = cluster(3), token("ada"), []
ok(P[0], ADA, "/docs", {"title": "Supply agreement", "text": "Pay in 30 days."})
for owner in "lee", "max":
    L = Peer("lap-" + owner, owner)
    L.join = P
    L.start()
    doc, _ = new(P[0], L.token, "My notes.")
    ok(P[0], L.token, doc + "/share", {"authors": [owner]})
    wait_for(lambda: cli(L, L.token, "pin", doc[6:]).returncode == 0, 30, "no pin")
    laptops.append(L)
settle(P)
time.sleep(3)
if os.environ.get("CASE") == "restart":
    [p.stop(15) for p in P + laptops]
    [p.start() for p in P]
else:
    [p.stop(15) for p in laptops]
    time.sleep(10)
    P[0].stop() if os.environ.get("CONTROL") else P[0].wipe()
    P[0].start()
time.sleep(10)
print({k: v for k, v in call(P[1], ADA, "/docs")[1].items() if k != "docs"})
for args in ["ls"], ["cat", "Supply agreement"]:
    said = cli(P[1], ADA, *args)
    print(args, said.returncode, repr(said.stdout[-40:]), said.stderr.strip())
verdict(said.returncode != 0)
