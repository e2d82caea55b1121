"""After a crash, `(recovery)` restates a stale list of access. It removes Max, whose saved grant is intact, or closes a
document that was opened. And a saved restriction behind the damaged edit is still not restated, so Eve reads on.

WAIT=seconds between the last write and the kill. CONTROL=1 stops the peers cleanly.
"""

import os
import time

from _cluster import ADA, ADMIN, cli, edit, kill, servers, start, terminate
from _peers import call, end, need, new, ok, token, until


def flip(p, word):
    with open(p["dir"] + "/log-0000000001", "r+b") as log:
        log.seek(need(log.read().find(word) + 1, "the edit is not in the log") - 1)
        log.write(bytes([word[0] ^ 1]))


def share(doc, authors):
    need(ok(P[0], ADA, doc + "/share", {"authors": authors})["saved"], "a share was not saved")


P, MAX = servers(), token("max")
GRANT, OPEN, SHUT = docs = [new(P[0], ADA, "Pay in 30 days.")[0] for _ in range(3)]
share(GRANT, ["ada"])
share(OPEN, ["ada"])
time.sleep(3)
share(GRANT, ["ada", "max"])
share(OPEN, None)
words = dict(zip(docs, ["sixtyish", "fortyish", "ninetyish"], strict=True))
[edit(P[0], ADA, doc, "30", word) for doc, word in words.items()]
share(SHUT, ["ada"])
time.sleep(float(os.environ.get("WAIT", "0.3")))
(terminate if os.environ.get("CONTROL") else kill)(*P)
[flip(p, word.encode()) for p in P for word in words.values()]
start(P, P)
need(until(lambda: all(call(p, ADA, d)[1].get("lost_changes") for p in P for d in docs), 30), "no alarm")
print("with the alarm, Max gets", [call(P[0], MAX, doc)[0] for doc in docs])
[cli(P[0], ADMIN, "accept-loss", doc[6:]) for doc in docs]
time.sleep(2)
got = [call(P[0], MAX, doc)[0] for doc in docs]
end("" if got == [200, 200, 403] else f"after accept-loss Max gets {got} for [200, 200, 403]")
