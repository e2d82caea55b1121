"""After a cluster is rebuilt from backups on other machines, a laptop keeps the old servers in its roster for good. Its
pinned document gets 503.
"""

# needs: time

import subprocess
import time

from _cluster import ADA, cli, credential, edit, health, init, kill, laptop, ready, safe, server, start, terminate
from _peers import R, call, end, need, new, until

P = [server(i) for i in (1, 2, 3)]
start(P, P)
L, eve = laptop(20, "eve")
start([L], P)
ready(*P, L)
D, _ = new(P[0], ADA, "Pay 30 days.")
need(cli(L, eve, "pin", D[6:]).returncode == 0, "no pin")
safe(P[0], 3)
key = init("new-key")
Q = [server(i, key=key) for i in (4, 5, 6)]
for p, q in zip(P, Q, strict=False):
    for args in (
        ("backup", "--dir", p["dir"], p["dir"] + ".backup"),
        ("restore", "--dir", q["dir"], p["dir"] + ".backup"),
    ):
        need(not subprocess.run([R, *args], check=False, capture_output=True).returncode, args[0])
kill(*P)
terminate(L)
start(Q, Q)
ready(*Q)
L["key"] += ".new"
eve = credential("eve", L["key"], key)
start([L], Q)
ready(L)
time.sleep(3)
need(edit(Q[0], eve, D, "30", "45")[1].get("saved"), "the new cluster saves nothing")


def text():
    code, reply = call(L, eve, D)
    print(
        "the laptop reads:",
        code,
        reply.get("text") or reply["error"]["code"],
        "and counts",
        health(L)["peers"],
        "peers",
    )
    return reply.get("text")


end(
    not until(lambda: text() == "Pay 45 days.", 15)
    and "the laptop says ready, and never catches up with the rebuilt cluster"
)
