"""After growth past 64 servers, new homes overlook two former homes that are away, and serve a text without their saved
edit as all `in_touch`.
"""

# needs: release

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Peer, cluster, settle, text
from _peers import call, give_up, new, ok, token, until, verdict

old = cluster(7, relayed=False)
ada, eve = token("ada"), token("eve")
rest, pair = old[:5], old[5:]
docs = [new(old[0], ada, "Pay within 30 days.", replicas=7, authors=["ada", "eve"])[0] for _ in range(90)]
settle(old)
for p in rest:
    p.stop(signal.SIGTERM)
for doc in docs:
    ok(pair[0], ada, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["saved"] and ok(
        pair[0], ada, doc + "/share", {"authors": ["ada"]}
    )["saved"] or give_up("not saved")
for p in pair:
    p.stop(signal.SIGTERM)
for p in rest:
    p.start()
late = [Peer("n%d" % i, relayed=False) for i in range(65)]
for p in late:
    p.join = old[:3]
    p.start()


def is_wrong(doc):
    code, read = call(late[0], ada, doc, timeout=3)
    return code == 200 and "60" not in read["text"] and all(r["in_touch"] for r in read["replicas"])


time.sleep(12)
stale = [doc for doc, bad in zip(docs, ThreadPoolExecutor(15).map(is_wrong, docs), strict=False) if bad]
wrong, admitted = len(stale), sum(call(late[0], eve, doc)[0] == 200 for doc in stale)
print(
    "%d servers: %d of %d documents lack a saved edit with every replica in touch. A removed user reads %d of those."
    % (len(old + late), wrong, len(docs), admitted)
)
for p in pair:
    p.start()
back = until(lambda: all("60" in (text(late[0], doc) or "") for doc in docs), 30)
print("all edits show once the two are back:", bool(back))
verdict(wrong or not back)
