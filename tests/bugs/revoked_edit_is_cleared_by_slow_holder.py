"""A revoked token edits in an open run on a server with a right clock. A second holder, which is slow, saves that and restarts with
the right time. No replica marks the edit. CONTROL=1: that holder's clock was always right.
"""

# needs: cc

import os
import signal
import time

from _cluster import ADMIN, cluster, cut, heal, settle
from _faults import preload
from _peers import new, ok, token, verdict

source = (
    "#include <time.h>\nint clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
)
slow = None if os.environ.get("CONTROL") else preload(source + " if (c == CLOCK_REALTIME) t->tv_sec -= 60; return r; }")
P = c, a, b = cluster(env=slow)
ADA, EVE = token("ada"), token("eve")
doc, _ = new(a, ADA, "Pay within 30 days.")
run = ok(b, EVE, doc + "/runs", {"label": "work"})["run"]
settle(P)
cut([a], [b, c])
time.sleep(3)
ok(a, ADMIN, "/tokens/revoke", {"token": EVE})
time.sleep(3)
print("saved:", ok(b, EVE, doc + "/edits", {"run": run, "edits": [{"find": "30", "replace": "999"}]})["saved"])
time.sleep(3)
c.stop(signal.SIGTERM)
c.start()
time.sleep(3)
heal()
settle(P)
for _ in range(2):
    time.sleep(2)
    marks = [[(it["why"], it["text"]) for it in ok(p, ADA, doc + "/places")["check"]] for p in P]
print("marks:", marks)
verdict(not all(marks))
