"""After `retract sweep start` has saved its revert, the next command prints the swept words from a peer that lacks it.

The first server in `RETRACT_URL` is cut off just before the sweep, which so goes to the next.
"""

# needs: time
import os

from _cluster import cluster, cut, edit, health, settle, text
from _peers import TMP, need, new, ok, run, token, verdict, wait_for

TEXT = "Pay within 30 days.\n"
P, ann, bot = cluster(3), token("ann"), token("bot", "agent")
urls = ",".join(p["url"] for p in P)
env = {**os.environ, "RETRACT_URL": urls, "RETRACT_TOKEN": ann, "XDG_CACHE_HOME": TMP + "/cache"}

doc, _ = new(P[1], ann, TEXT)
ok(P[1], bot, f"{doc}/runs/{edit(P[1], bot, doc, '30', '90')[1]['run']}/close", {})
settle(P)
cut(P[:1], P[1:])
wait_for(lambda: not health(P[0])["ready"], 30, "the cut was not noticed")
run("sweep", "start", "bot", env=env)
need([text(p, doc) for p in P[1:]] == [TEXT] * 2, "the run was not taken back on two machines")
printed = run("print", doc.removeprefix("/docs/"), env=env)
print(printed.stdout, printed.stderr)
verdict(printed.stdout != TEXT)
