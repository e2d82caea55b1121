"""Twelve lawyers make 300,000 scattered edits. A revert of one's 26,000 keeps its peer from answering `/health` for many seconds.
The control is the same peer while it takes the edits."""

# open, shows sometimes: files-8
# needs: time, release, memory

import threading
import time

from _operate import ADA, cluster, end, mint, need
from _peers import call, new, ok
from _scale import dice, prose

P, TEXT, LAWYERS, waits, runs = cluster(), prose(1_000_000), [mint(f"l{n}") for n in range(12)], [], []
doc, base = new(P[0], ADA, TEXT)


def watch():
    while True:
        began = time.time()
        call(P[1], "", "/health", timeout=20)
        waits.append(time.time() - began)
        time.sleep(0.2)


threading.Thread(target=watch, daemon=True).start()
for turn in range(150):
    places = sorted(dice.sample(range(len(TEXT)), 2000), reverse=True)
    edits = [{"at": at, "delete": 1, "insert": " a "} for at in places]
    made = ok(P[0], LAWYERS[turn % 12], doc + "/edits", {"base": base, "edits": edits, "wait_ms": 0})
    base, runs = made["version"], [*runs, made["run"]]
print(f"during the edits, health took at most {max(waits):.1f} s", flush=True)
need(max(waits) < 5, "the control")
began = time.time()
status = call(P[1], ADA, doc + "/reverts", {"run": runs[50]})[0]
time.sleep(1)
print(f"the revert gave {status} after {time.time() - began:.0f} s, and health took {max(waits):.1f} s")
end("a revert holds its peer" if max(waits) > 10 else "")
