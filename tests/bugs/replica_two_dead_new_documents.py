"""Two of seven machines are dead and marked down. Some documents that are created afterwards, on three live homes, are
saved and then get 503 for good.
"""

# needs: time

import time

from _cluster import ADA, kill, ready, safe, server, start
from _peers import call, each, end, need, ok
from _writers import homes

P = [server(i) for i in range(1, 8)]
start(P, P[:3], "--grace", "2s")
ready(*P)
safe(P[0], 7)
first = ok(P[0], ADA, "/docs", {"title": "t", "text": "x"})
time.sleep(3)
dead = [p for p in P if p["machine"] in homes(first)[:2]]
live = [p for p in P if p not in dead]
kill(*dead)
time.sleep(9)
made = each(lambda i: ok(live[i % 5], ADA, "/docs", {"title": "t", "text": "Pay 30 days."}), range(150))
time.sleep(5)
need(
    all(it["saved"] and not {p["machine"] for p in dead} & set(homes(it)) for it in made),
    "the dead machines are still homes",
)


def closed(docs):
    return [
        it
        for it, code in zip(docs, each(lambda it: call(live[0], ADA, "/docs/" + it["id"])[0], docs, 150), strict=False)
        if code != 200
    ]


refused = closed(closed(made))
print(f"{len(refused)} of {len(made)} new documents were refused twice")
end(refused and "documents that were created as saved do not open, although no dead machine ever held them")
