"""Which copy of a keyed take-back of an author came later is judged by two machines' clocks.

A saved take-back is repeated on a cut-off server, where the author has done new work since. If that server's clock is ten minutes
slow, the repeat counts as the first try, and the new work is gone after the heal. In the control the clock is right.
"""

# needs: cc

import time

from _cluster import cluster, cut, heal, settle, text
from _faults import preload
from _peers import call, give_up, new, ok, token, until, verdict, wait_for

CLOCK = preload(
    "#include <stdlib.h>\n#include <time.h>\n"
    "int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
    ' if (c == CLOCK_REALTIME) t->tv_sec += atol(getenv("SKEW_S")); return r; }'
)
ADA, MAX = token("ada"), token("max")
TEXT, BODY = "Pay in 30 days.\nThe law is English.\n", {"author": "max", "key": "k", "wait_ms": 300}
WANTED = {TEXT.replace("English", "Swiss")}


def edit(peer, doc, old, words):
    run = ok(peer, MAX, doc + "/runs", {"wait_ms": 0})["run"]
    ok(peer, MAX, doc + "/edits", {"run": run, "edits": [{"find": old, "replace": words}], "wait_ms": 0})


def take_back(peer, doc, *statuses):
    wait_for(lambda: call(peer, ADA, doc + "/reverts", BODY)[0] in statuses, 60, f"no {statuses}")


def trial(skew):
    a, b, c = peers = cluster(3, env={**CLOCK, "SKEW_S": str(skew)})
    doc, _ = new(b, ADA, TEXT)
    edit(b, doc, "30", "60")
    settle(peers)
    cut([a], [b, c])
    take_back(b, doc, 200)
    # A server knows the cluster's time only to within the round trip in which it asked.
    time.sleep(2)
    edit(a, doc, "English", "Swiss")
    take_back(a, doc, 202, 503)
    heal()
    settle(peers)
    until(lambda: {text(peer, doc) for peer in peers} == WANTED, 10)
    print(skew, texts := {text(peer, doc) for peer in peers})
    [peer.stop() for peer in peers]
    return texts


if trial(0) != WANTED:
    give_up("the control")
verdict(trial(-600) != WANTED)
