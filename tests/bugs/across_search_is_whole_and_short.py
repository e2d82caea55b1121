"""A search that says `whole` lacks words that were saved 10 s before, while people type in 12 documents.

With the argument `few`, they type in 3.
"""

import sys
import time

from _cluster import ADA, servers
from _peers import need, new, ok, token, verdict

P, BOB = servers(), token("bob")
docs = [new(P[0], ADA, "Pay in 30 days. END")[0] for _ in range(3 if "few" in sys.argv else 12)]
time.sleep(4)  # so that the index has the first text
for doc in docs:
    need(ok(P[0], ADA, doc + "/edits", {"edits": [{"find": "30 days", "replace": "ninety days"}]})["saved"], "saved")
began = time.time()
while time.time() - began < 10:
    for doc in docs:
        ok(P[0], BOB, doc + "/edits", {"edits": [{"find": "END", "replace": "x END"}]})
    time.sleep(0.5)
found = ok(P[1], ADA, "/search?q=ninety+days")
print(len(found["docs"]), "of", len(docs), "documents, whole:", found["whole"])
verdict(found["whole"] and len(found["docs"]) < len(docs))
