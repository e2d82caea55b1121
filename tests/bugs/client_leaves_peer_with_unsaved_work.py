"""Commands and MCP that are given only a laptop's or a cut-off server's URL no longer see its unsaved edits, even with --stale.

The peer's links are cut, and the servers' HTTP stays in reach. CONTROL=1: the edit is made before the cut.
"""

import os
import subprocess
import time

from _cluster import Peer, cluster, cut, settle
from _peers import R, call, ok, wait_for
from _user import Cases, Mcp, quote

P, cases = cluster(3), Cases()
L = Peer("lap", owner="Rae")
L.join = P
L.start()
wait_for(lambda: call(L, "", "/health")[1].get("ready"), 30, "the laptop is not ready")


def command(peer, *words):
    line = [R, *words, "--url", peer["url"], "--token", L.token]
    done = subprocess.run(line, text=True, capture_output=True, check=False)
    return done.returncode, done.stdout + done.stderr


def part():
    time.sleep(1)
    cut([L], P)
    cut(P[:1], P[1:])
    wait_for(lambda: not any(call(p, "", "/health")[1].get("ready") for p in docs), 30, "nobody noticed")
    time.sleep(3)


docs = {p: ok(P[1], L.token, "/docs", {"title": p.name, "text": "Pay in 30 days.\n"})["id"] for p in (L, P[0])}
command(L, "pin", docs[L])
settle(P)
os.environ.get("CONTROL") or part()
runs = {
    p: ok(p, L.token, f"/docs/{d}/edits", {"edits": [quote("30", "45")], "wait_ms": 0})["run"] for p, d in docs.items()
}
os.environ.get("CONTROL") and part()
for p, doc in docs.items():
    for flags in [], ["--stale"]:
        _, said = command(p, "cat", doc, *flags)
        cases.check(f"{p.name}: cat {flags}", said[:16], "45" in said[:16])
    reply = Mcp([p["url"]], L.token).tool("edit", doc, run=runs[p], edits=[quote("45", "50")])
    cases.check(f"{p.name}: MCP edit", reply.get("message"), reply.get("changed"))
    code, said = command(p, "revert", doc, runs[p][:8])
    cases.check(f"{p.name}: revert", said[-40:], code in (0, 3))
cases.end()
