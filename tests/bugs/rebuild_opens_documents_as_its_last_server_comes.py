"""The last server of a rebuild has the later backup, in which documents are restricted. Nothing fails. As it joins, the others
serve their older copies to anyone, with every replica `in_touch`, before they have asked it.

In the control the reads begin once `status` says Safe. SERVERS sets the size of the new cluster."""

# needs: time, release

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import ADA, init, kill, ready, safe, server, servers, start
from _peers import call, end, need, new, ok, token
from _rebuild import back_up, restore

SERVERS, POOL = int(os.environ.get("SERVERS", "15")), ThreadPoolExecutor(4)
old = servers()
docs = list(POOL.map(lambda n: new(old[n % 3], ADA, "Secret")[0], range(200)))
earlier = back_up(old, 0)
list(POOL.map(lambda doc: ok(old[0], ADA, doc + "/share", {"authors": ["ada"]}), docs))
later = back_up(old, 1)
kill(*old)


def leaks(n, waits):
    key = init(f"key-{n}")
    eve, ops = token("eve", key=key), token("ops", "admin", key=key)
    *first, last = P = [server(n + i, key=key) for i in range(SERVERS)]
    [restore(p, earlier) for p in first[:2]]
    restore(last, later)
    start(first, P)
    ready(*first)
    time.sleep(3)
    need(call(first[0], eve, docs[0])[0] == 503, "it is served before the last server starts")
    start([last], P)
    if waits:
        safe(P[0], SERVERS, ops)
    began = time.time()

    def read(i):
        seen = []
        while time.time() < began + 5:
            i += 4
            status, reply = call(first[i // 4 % len(first)], eve, docs[i % len(docs)])
            if status == 200:
                seen.append((time.time() - began, reply["id"], all(it["in_touch"] for it in reply["replicas"])))
        return seen

    seen = sorted(it for some in POOL.map(read, range(4)) for it in some)
    kill(*P)
    if not seen:
        return ""
    return (
        f"Eve read {len({it[1] for it in seen})} restricted documents, {seen[0][0]:.2f} to {seen[-1][0]:.2f} s after that start; "
        f"{sum(it[2] for it in seen)} of {len(seen)} replies were all in_touch"
    )


need(not leaks(10, True), "the control")
end(leaks(40, False) or leaks(70, False) or leaks(100, False))
