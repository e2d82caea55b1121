"""Two of five machines die, one after the other, and their copies are made again. After a rolling restart, documents
with all three replicas up get 503 for good.
"""

# needs: time

import time

from _cluster import ADA, kill, ready, safe, server, start, status, terminate
from _peers import call, each, end, need, new, until

GRACE = "--grace", "2s"
P = [server(i) for i in range(1, 6)]
start(P, P[:3], *GRACE)
ready(*P)
safe(P[0], 5)
docs = each(lambda i: new(P[i % 5], ADA, "Pay 30 days.")[0], range(60))
safe(P[0], 5)
time.sleep(3)


def is_repaired():
    s = status(P[0])
    return s.get("short_of_copies") == 0 and sum(q["documents"] for q in s["peers"]) == 3 * len(docs)


def closed():
    return [sum(code != 200 for code in each(lambda D: call(p, ADA, D)[0], docs, 60)) for p in P[:3]]


for p in P[4], P[3]:
    kill(p)
    time.sleep(3)
    need(until(is_repaired, 20), "the copies were not made again")
    time.sleep(2)
need(closed() == [0, 0, 0], "documents were closed before the restarts")
for p in P[:3]:
    terminate(p)
    start([p], P[:3], *GRACE)
    ready(p)
    time.sleep(3)
first = closed()
later = closed() if any(first) else first
print(
    f"of {len(docs)} documents, m1, m2 and m3 refuse {first}, and when asked again {later}; status counts {status(P[0]).get('short_of_copies')} short of copies"
)
end(any(later) and "documents whose three replicas are all up, whole and linked do not open")
