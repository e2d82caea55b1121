"""In a rebuild, the first two peers show a restricted document to anyone, from a copy that had moved away.

Each backup goes into the folder of a new peer, and all are from after the restriction. The two that start first were no
homes of the document any more. In the control, every peer is up before anyone reads.
"""

# needs: time

import time

from _cluster import ADA, ADMIN, init, kill, ready, safe, server, servers, start, status
from _peers import TMP, call, end, need, new, ok, run, token, until

old = servers()
docs = [new(old[0], ADA, "We would settle for 90.")[0] for _ in range(12)]
safe(old[0], 3)
old += [server(4), server(5)]
start(old[3:], old[:3])
safe(old[0], 5)
need(until(lambda: sum(p["documents"] for p in status(old[0])["peers"]) == 36, 30), "the documents did not move")
homes = lambda doc: {it["machine"] for it in ok(old[0], ADMIN, doc)["replicas"]}
doc = need(next((it for it in docs if homes(it) != {"m1", "m2", "m3"}), None), "no document has moved")
need(ok(old[0], ADA, doc + "/share", {"authors": ["ada"]})["saved"], "the restriction is not saved")
safe(old[0], 5)
old = sorted(old, key=lambda p: p["machine"] in homes(doc))
for i, p in enumerate(old):
    need(run("backup", "--dir", p["dir"], f"{TMP}/{i}.backup").returncode == 0, "no backup")
kill(*old)


def leaks(n, started):
    key = init(f"key-{n}")
    eve, ops = token("eve", key=key), token("ops", "admin", key=key)
    P = [server(n + i, key=key) for i in range(5)]
    for i, p in enumerate(P):
        need(run("restore", "--dir", p["dir"], f"{TMP}/{i}.backup").returncode == 0, "no restore")
    start(P[:started], P)
    ready(*P[:started])
    safe(P[0], 5, ops) if started == 5 else time.sleep(2)
    code, reply = call(P[0], eve, doc)
    print(
        f"{started} peers up: Eve gets {code}, {reply.get('text')!r},",
        [it["in_touch"] for it in reply.get("replicas", [])],
    )
    kill(*P[:started])
    return code == 200


need(not leaks(10, 5), "the control")
end("Eve reads a restricted document" if leaks(20, 2) else "")
