"""After an author's 17,000 runs are taken back, undoing the sweep holds the loop for seconds, and the agent's refused
undo kills the peer.
"""

# needs: release, memory

import time

from _live import Live
from _peers import call, new, ok, token, up, verdict
from _probes import Watch, text

p = up()[0]
ada, agent, RUNS = token("ada"), token("drafter", "agent"), 17_000
doc, version = new(p, ada, "word. " * RUNS)
writer = Live(p, doc, agent, 60, write_only=True)
for first in range(0, RUNS, 50):
    edit = lambda n: {"edit": {"n": 2 * n + 2, "base": version, "splices": [{"at": 6 * n, "insert": "new "}]}}
    writer.send(*[m for n in range(first, first + 50) for m in ({"open": {"n": 2 * n + 1}}, edit(n))])
    for _ in range(50):
        writer.get("change")
sweep = ok(p, ada, "/sweeps", {"author": "drafter", "wait_ms": 60_000})["sweep"]
with Watch(p) as undoing:
    status = call(p, ada, f"/sweeps/{sweep}/undo", {"wait_ms": 60_000})[0]
print("Ada undoes her sweep:", status, ";", undoing)
restored = text(p, ada, doc).count("new ") == RUNS
revert = ok(p, ada, doc + "/reverts", {"author": "drafter"})["revert"]
time.sleep(3)
with Watch(p) as refusing:
    status = call(p, agent, f"{doc}/reverts/{revert}/undo", {})[0]
print("the agent tries to undo her revert:", status, ";", refusing)
verdict(not restored or status != 403 or refusing.died or max(undoing.work, refusing.work) > 1)
