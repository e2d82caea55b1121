"""A resumed sweep takes back a run that was begun after the sweep, because of one wrong clock.

CASE=fast: the sweep begins on a cut-off server whose clock is 10 minutes fast. CASE=laptop: the later run is written on a
laptop whose clock is 10 minutes slow. CONTROL=1: all clocks are right.
"""

# needs: cc

import os
import subprocess
import time

from _cluster import Peer, cluster, cut, heal, settle, text
from _faults import preload
from _peers import R, new, ok, token, verdict, wait_for

CLOCK = preload(
    "#include <stdlib.h>\n#include <time.h>\n"
    "int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
    ' if (c == CLOCK_REALTIME) t->tv_sec += atol(getenv("SKEW_S")); return r; }'
)
ON_LAPTOP = os.environ.get("CASE") == "laptop"
skew = lambda seconds: {**CLOCK, "SKEW_S": "0" if os.environ.get("CONTROL") else str(seconds)}
P = cluster(3, env=None if ON_LAPTOP else skew(600))
ADA, LEE, writer = token("ada"), token("lee"), P[1]
doc, _ = new(P[1], ADA, "Pay within 30 days.\nThe cap is low.\n")
if ON_LAPTOP:
    writer = Peer("lap", "lee")
    writer.join, LEE = P, writer.token
    writer.start(env=skew(-600))
    pin = [R, "pin", doc[6:], "--url", writer["url"], "--token", LEE]
    wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")


def run(find, replace):
    name = ok(writer, LEE, doc + "/runs", {"label": replace})["run"]
    ok(writer, LEE, doc + "/edits", {"run": name, "edits": [{"find": find, "replace": replace}]})
    ok(writer, LEE, f"{doc}/runs/{name}/close", {})


run("30", "60")
settle(P)
cut([P[2 if ON_LAPTOP else 0]], [p for p in P if p is not P[2 if ON_LAPTOP else 0]])
time.sleep(3)
sweep = ok(P[0], ADA, "/sweeps", {"author": "lee"})
heal()
settle(P)
time.sleep(2)
run("low", "high")
resumed = ok(P[1], ADA, f"/sweeps/{sweep['sweep']}/resume", {})
print(sweep["complete"], sweep["unreachable"], resumed["complete"], repr(text(P[1], doc)))
verdict(text(P[1], doc) != "Pay within 30 days.\nThe cap is high.\n")
