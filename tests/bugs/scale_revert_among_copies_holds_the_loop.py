"""An agent's job of keyed edits runs on a server that is cut off, is taken back there, and is run again with the same keys on a healthy one.
At the heal, every replica's event loop is held for a time that grows faster than the square of the edits. CONTROL=1 leaves the revert out.
"""
# needs: release, time

import contextlib
import os
import threading
import time
from pathlib import Path

from _known import cluster, cut, heal, settle, until
from _peers import call, new, ok, token, verdict

COUNT = int(os.environ.get("COUNT", "3000"))
P = cluster(3)
ada, bot = token("ada"), token("bot", "agent")
doc, _ = new(P[1], ada, "".join(f"Clause a{i} says b{i} here.\n" for i in range(COUNT)))
settle(P)
ok(P[0], ada, doc)
cut(P[:1], P[1:])
time.sleep(3)
for peer in P[:2]:
    for i in range(COUNT):
        edit = {"find": f"b{i}", "replace": f"new c{i} words"}
        run = ok(peer, bot, doc + "/edits", {"key": f"k{i}", "edits": [edit], "wait_ms": 0})["run"]
    if peer is P[0] and not os.environ.get("CONTROL"):
        ok(peer, ada, doc + "/reverts", {"run": run, "wait_ms": 0})


def read(task, name):
    with contextlib.suppress(OSError):  # The thread may have ended.
        return (task / name).read_text()


LOOP = next(task for task in Path(f"/proc/{P[1].process.pid}/task").iterdir() if read(task, "comm") == "peer\n")


def work():
    """Processor seconds of the healthy server's event loop, so that a busy machine does not count."""
    return int((LOOP / "schedstat").read_text().split()[0]) / 1e9


def probe():
    while not ended:
        began, before = time.time(), work()
        call(P[1], "", "/health", timeout=200)
        waits.append((work() - before, time.time() - began))
        time.sleep(0.02)


ended, waits, began, before = False, [(0, 0)], time.time(), work()
threading.Thread(target=probe, daemon=True).start()
heal()
until(lambda: len({call(p, ada, doc + "?brief=true")[1].get("version", p.name) for p in P}) == 1, 200)
ended = True
time.sleep(0.5)
print(
    f"{COUNT} edits: equal after {time.time() - began:.1f} s and {work() - before:.1f} s of work; worst health call: %.1f s of work, %.1f s"
    % max(waits)
)
verdict(max(waits)[0] > 3)
