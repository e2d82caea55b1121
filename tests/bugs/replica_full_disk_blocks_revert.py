"""A home whose disk fills while it stores a fetched snapshot never answers for that document again. On the healthy
peers, a revert by author and a sweep then fail.
"""

# needs: release

import base64
import os
import shutil
import time

from _cluster import ADA, ADMIN, health, kill, ready, safe, server, start
from _faults import limit_files
from _peers import call, end, need, new, ok, token, until

P = [server(i) for i in (1, 2, 3)]
start(P, P)
ready(*P)
bot = token("bot", "agent")
D, base = new(P[0], ADA, base64.b64encode(os.urandom(6_000_000)).decode())
ok(P[0], bot, D + "/edits", {"base": base, "edits": [{"at": 0, "delete": 0, "insert": "y"}] * 6000})
safe(P[0])
kill(P[2])
shutil.rmtree(P[2]["dir"])
start(P[2:], P)
limit_files(P[2], 4 << 20)  # a new disk, which is too small
need(until(lambda: health(P[2]).get("reason") == "disk_failed", 20), "the disk did not fail")
time.sleep(1)
sweep = call(P[0], ADMIN, "/sweeps", {"author": "bot", "dry_run": True})[1]
print("sweep:", [(it["state"], it.get("error")) for it in sweep.get("docs", [])])
code, reply = call(P[0], ADA, D + "/reverts", {"author": "bot"})
print("revert:", code, reply.get("error", ""))
end(code != 200 and "one full disk keeps the two healthy homes from taking an agent's work back")
