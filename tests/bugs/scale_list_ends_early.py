"""Soon after many documents were imported and then edited, paging through the list of a healthy, quiet cluster ends
early, with no `next`.
"""

# needs: release

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _peers import new, ok, token, up, verdict

P = up(9)
ops, lawyers = token("ops", "admin"), [token("lawyer%d" % i) for i in range(8)]
pool = ThreadPoolExecutor(8)


def make(n):
    return new(P[n % 9], lawyers[n % 8], "Pay within 30 days.", key="import %d" % n)[0]


def edit(n, doc):
    ok(P[n % 9], lawyers[n % 8], doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})


old = list(pool.map(make, range(500)))
recent = list(pool.map(make, range(500, 2000)))
time.sleep(3)
list(pool.map(edit, range(1500), recent))
if not any(ok(P[0], ops, "/cluster")["safe"] or time.sleep(0.2) for _ in range(20)):
    print("set-up failed: status does not say Safe")
    sys.exit(2)
listed, named, cursor = set(), set(), ""
for _ in range(100):
    page = ok(P[0], lawyers[0], "/docs" + cursor)
    listed |= {"/docs/" + it["id"] for it in page["docs"]}
    named |= set(page["unreachable"])
    if not page.get("next"):
        break
    cursor = "?cursor=" + page["next"]
missing = set(old + recent) - listed
print(
    "Safe, and nobody is writing. The pages hold %d of 2,000 documents. Named as unreachable: %s. The peer asked: %s."
    % (len(listed), sorted(named), P[0]["name"])
)
verdict(missing)
