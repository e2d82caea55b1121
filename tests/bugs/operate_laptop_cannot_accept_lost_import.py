"""A laptop's owner cannot end the alarm of a document that was made offline and has lost its import.

HIT=victim is the control: it damages a later edit of that document.
"""

import glob
import os

from _cluster import cli, edit, laptop, ready, servers, start, status, terminate
from _peers import call, end, need, ok, until

P = servers()
L, LEE = laptop(100, "lee")
start([L], P)
ready(L)
terminate(L, *P)
start([L], P)
need(until(lambda: call(L, LEE, "/me")[0] == 200, 20), "the laptop does not start")
doc = ok(L, LEE, "/docs", {"title": "Draft", "text": "firstword Start.", "wait_ms": 10})["id"]
need(edit(L, LEE, "/docs/" + doc, "Start.", "Start. victim", "?stale=true", wait_ms=10)[0] == 202, "no edit")
terminate(L)
with open(glob.glob(L["dir"] + "/log-*1")[0], "r+b") as log:
    log.seek(log.read().index(os.environ.get("HIT", "firstword").encode()))
    log.write(b"#")
start([*P, L], P)
ready(*P, L)
need(until(lambda: any(p["damaged"] for p in status(L, LEE).get("peers", [])), 20), "no damage")
named = until(lambda: any(d["lost_changes"] for d in status(L, LEE)["at_risk"]), 20)
accepted = cli(L, LEE, "accept-loss", doc)

is_safe = until(lambda: status(L, LEE)["safe"], 30)
end("" if named and is_safe else f"named in status: {bool(named)}; Safe: {is_safe}; {accepted.stderr.strip()}")
