"""A server that comes back on a new or an old disk numbers its clock's notes anew, so its former notes pass for later ones.
All that it dates from then on counts as long past. A resumed sweep takes back a run that was begun after it.

CASE=new (default): one clock is 1 s fast, and that server gets an empty disk. CASE=old: all clocks are right, and it gets an earlier
copy of its folder. SWEEP=1: the sweep is dated by that server, and its resume says `complete` without earlier work.
CONTROL=1: the server keeps its disk.
"""

# needs: cc

import os
import shutil
import time

from _cluster import cluster, cut, heal, settle, text
from _faults import preload
from _peers import new, ok, token, verdict

IS_OLD, CONTROL, SWEEP = os.environ.get("CASE") == "old", os.environ.get("CONTROL"), os.environ.get("SWEEP")
source = (
    "#include <time.h>\nint clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
)
clock = None if IS_OLD else preload(source + " if (c == CLOCK_REALTIME) t->tv_sec += 1; return r; }")
P = c, a, b = cluster(3, env=clock)
ADA, BOT = token("ada"), token("bot", "agent")
(one, _), (two, _) = new(a, ADA, "Pay in 30 days."), new(a, ADA, "Pay in 30 days.")


def start():
    """With right clocks, only a server that starts before it can reach the others writes notes."""
    IS_OLD and cut([c], [a, b])
    c.start(env=clock)
    time.sleep(4 if IS_OLD else 1)
    heal()
    settle(P)


def run(peer, doc, find, replace):
    name = ok(peer, BOT, doc + "/edits", {"edits": [{"find": find, "replace": replace}], "wait_ms": 300})["run"]
    ok(peer, BOT, f"{doc}/runs/{name}/close", {"wait_ms": 300})


settle(P)
c.stop()
shutil.copytree(c.dir, c.dir + ".copy")
for _ in range(2):
    start()
    time.sleep(2)
    c.stop()
if not CONTROL:
    shutil.rmtree(c.dir)
    IS_OLD and shutil.copytree(c.dir + ".copy", c.dir)
time.sleep(3)
start()
time.sleep(1)
if SWEEP:
    cut([c], [a, b])
    time.sleep(3)
    run(a, two, "30", "90")
    time.sleep(3)
    sweep = ok(c, ADA, "/sweeps", {"author": "bot", "wait_ms": 500})
    heal()
    settle(P)
else:
    run(a, one, "30", "60")
    time.sleep(1)
    sweep = ok(a, ADA, "/sweeps", {"author": "bot"})
    time.sleep(4)
    run(c, two, "30", "90")
resumed = ok(a, ADA, f"/sweeps/{sweep['sweep']}/resume", {})
print("complete:", sweep["complete"], "resumed:", resumed["complete"], text(a, two))
verdict(("90" in text(a, two)) == bool(SWEEP))
