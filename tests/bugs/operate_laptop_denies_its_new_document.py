"""A laptop must not answer 404 for a document that it has created, and that no home has fetched yet.

CONTROL=1 does the same on a server that is no home of the document.
"""

import collections
import os
import time

from _cluster import ADA, edit, laptop, ready, servers, start
from _peers import end, new

P = servers((1, 2, 3, 4, 5))
L, LEE = laptop(9, "lee")
start([L], P[:3])
ready(L)
new(P[0], ADA, "An older document.")
time.sleep(4)
at, codes = P[0] if os.environ.get("CONTROL") else L, collections.Counter()
for _ in range(30):
    D, _ = new(at, LEE, "Pay in 30 days.", wait_ms=0)
    codes[edit(at, LEE, D, "30", "60")[0]] += 1
print("the first edit after a create got", dict(codes))
end("404 from the peer that holds the document" if codes[404] or not codes[200] + codes[202] else "")
