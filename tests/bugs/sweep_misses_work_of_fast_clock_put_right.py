"""A sweep misses a cut-off server whose clock is 10 minutes fast. That clock is put right with a restart. The resume is `complete`,
and leaves the run that was written there before the sweep.

CONTROL=1 restarts it with its clock still fast.
"""

# needs: cc

import os
import time

from _cluster import cluster, cut, heal, settle, text
from _faults import preload
from _peers import give_up, new, ok, token, verdict

CLOCK = preload(
    "#include <time.h>\n"
    "int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
    " if (c == CLOCK_REALTIME) t->tv_sec += 600; return r; }"
)
P, ADA, BOT = cluster(3, env=CLOCK), token("ada"), token("bot", "agent")
doc, _ = new(P[1], ADA, "Pay within 30 days.")
settle(P)
ok(P[0], BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
settle(P)
cut([P[2]], P[:2])
time.sleep(3)
other, _ = new(P[1], ADA, "Pay within 30 days.")
ok(P[0], BOT, other + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["saved"] or give_up("not saved")
time.sleep(1)
name = ok(P[2], ADA, "/sweeps", {"author": "bot", "wait_ms": 300})["sweep"]
heal()
P[0].stop(15)
P[0].start(env=CLOCK if os.environ.get("CONTROL") else None)
settle(P)
resumed = ok(P[1], ADA, f"/sweeps/{name}/resume", {})
texts = text(P[1], doc), text(P[1], other)
print(resumed["complete"], texts)
verdict(resumed["complete"] and any("60" in it for it in texts))
