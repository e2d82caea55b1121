"""A read that waits for a version stays in the peer, uncounted, after its client hangs up, and such waits cost in their
number squared.
"""

# needs: release

import time

from _peers import new, token, up, verdict
from _probes import Watch, more_files, raw, text

more_files()
p = up()[0]
ada, reader = token("ada"), token("search", "agent", "--read-only")
doc, _ = new(p, ada, "Terms")
never = new(p, ada, "Other")[1]  # stands for a version that was never saved
sockets, sent, began = [], 0, time.time()
with Watch(p) as watch:
    while sent < 30_000 and time.time() - began < 40 and watch.work < 3:
        sockets += [raw(p, reader, f"{doc}?after={never}&wait_ms=60000") for _ in range(200)]
        sent += 200
        time.sleep(0.1)
        while len(sockets) > 200:
            sockets.pop(0).close()
print(f"{sent} reads in {time.time() - began:.0f} s, at most 400 of them open at once: {watch}")
verdict(watch.work > 1 or watch.died or text(p, ada, doc) != "Terms")
