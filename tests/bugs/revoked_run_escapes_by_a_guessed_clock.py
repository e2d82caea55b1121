"""One server's clock is ten minutes fast. It and a second server restart while the third is out of reach, and take the fast clock for
the cluster's time. The second notes its own right clock as slow. The fast server takes no request.
A token is revoked on the second, which restarts again. What the token wrote on the third 5 s later is sometimes never marked.
CONTROL=1: nobody restarts.
"""

# needs: cc, time

import os
import signal
import time

from _cluster import ADMIN, cluster, cut, heal, settle
from _faults import preload
from _peers import new, ok, token, verdict

source = (
    "#include <time.h>\nint clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
)
FAST = preload(source + " if (c == CLOCK_REALTIME) t->tv_sec += 600; return r; }")
P = f, a, b = cluster(env=FAST)
ADA, EVE = token("ada"), token("eve")
doc, _ = new(a, ADA, "Pay in 30 days.")


def restart(*peers):
    [p.stop(signal.SIGTERM) for p in peers]
    [p.start(env=FAST if p is f else None) for p in peers]


def write(peer):
    reply = ok(peer, EVE, doc + "/edits", {"edits": [{"find": "30", "replace": "999"}], "wait_ms": 1000})
    ok(peer, EVE, f"{doc}/runs/{reply['run']}/close", {"wait_ms": 1000})
    print("saved:", reply["saved"], end=" ")


def rejoin():
    time.sleep(2)
    os.environ.get("CONTROL") or restart(a)
    time.sleep(3)
    heal()
    settle(P)
    time.sleep(3)


settle(P)
cut([b], [f, a])
os.environ.get("CONTROL") or restart(f, a)
time.sleep(4)
print("revocation saved:", ok(a, ADMIN, "/tokens/revoke", {"token": EVE})["saved"], end=" ")
time.sleep(5)
write(b)
rejoin()
for _ in range(2):
    marks = [[(it["why"], it["text"]) for it in ok(p, ADA, doc + "/places")["check"]] for p in P]
    time.sleep(2)
print("marks:", marks)
verdict(not all(marks))
