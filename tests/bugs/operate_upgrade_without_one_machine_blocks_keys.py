"""If one machine with two peers does not come back from the upgrade, no document takes a keyed write.

Each document's first list of holders names both silent peers, also where that machine never had a copy, and a key needs
all entries but one. In the control, that machine dies after the upgraded cluster has said Safe.
"""

# needs: time, ff5ea87e

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _operate import edit, end, init, kill, mint, need, ready, safe, server, start, stop
from _peers import ok

EARLIER = need(os.environ.get("RETRACT_FF5EA87E"), "RETRACT_FF5EA87E is not set")


def story(comes_back, n):
    key = init(f"key-{n}")
    ada, admin = mint("ada", key=key), mint("ops", "admin", key=key)
    P = [server(n + i, key=key, machine=f"m{(i + 1) // 2}") for i in range(1, 9)]
    start(P, P[:3], binary=EARLIER)
    ready(*P)
    safe(P[0], 8, admin)
    docs = [ok(P[0], ada, "/docs", {"title": "t", "text": "Pay in 30 days."}) for _ in range(40)]
    safe(P[0], 8, admin)
    stop(*P)

    healthy = P[:6]
    start(P if comes_back else healthy, P[:3])
    ready(*healthy)
    if comes_back:
        safe(P[0], 8, admin)
        kill(*P[6:])
    time.sleep(8)

    def is_refused(doc):
        tries = [(p, "" if p is healthy[0] else "?resent=true") for p in healthy]
        return all(edit(p, ada, "/docs/" + doc["id"], "30", "45", query, key="k")[0] == 503 for p, query in tries)

    refused = [doc for doc, is_it in zip(docs, ThreadPoolExecutor(10).map(is_refused, docs), strict=True) if is_it]
    unheld = [doc for doc in refused if all(it["machine"] != "m4" for it in doc["replicas"])]
    print(
        "control:" if comes_back else "m4 stays off:", f"{len(refused)} of {len(docs)} documents refuse a keyed edit."
    )
    print(f"  m4 never held {len(unheld)} of those.")
    kill(*healthy)
    return refused


need(not story(True, 0), "the control refuses keyed edits")
end("one silent machine stops keyed writes" if story(False, 10) else "")
