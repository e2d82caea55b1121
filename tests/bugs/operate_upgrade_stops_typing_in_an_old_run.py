"""After an upgrade, typing in a run from before it gets 503 from every server, for as long as its author's laptop is shut.

So it does while a server is dead, although that had been upgraded too. It should get `run_closed`, and go on in another run.
"""

# open: old-run-waits
# needs: last, time

import signal
import time

from _cluster import ADA, cli, laptop, ready, safe, server, start, terminate
from _peers import LAST, R, call, end, need, new, ok

P = [server(i, binary=LAST) for i in (1, 2, 3)]
start(P, P)
ready(*P)
L, owner = laptop(9, "ada", binary=LAST)
start([L], P, binary=LAST)
ready(L)
doc, base = new(P[0], ADA, "Pay within 30 days.\n")
need(cli(L, owner, "pin", doc.split("/")[-1]).returncode == 0, "no pin")
safe(P[0], 3)
terminate(L)
# A laptop that leaves just before a server restarts is awaited, and rightly so.
time.sleep(10)
run = ok(P[0], ADA, doc + "/runs", {"label": "Drafting"})["run"]
typed = ok(
    P[0], ADA, doc + "/edits", {"run": run, "base": base, "edits": [{"at": 0, "delete": 0, "insert": "Please "}]}
)
for peer in P:
    safe(peer, 3)
    terminate(peer)
    start([peer], P, binary=R)
safe(P[0], 3)

edit = {"run": run, "base": typed["version"], "edits": [{"at": 7, "delete": 0, "insert": "do "}]}
codes = [call(P[0], ADA, doc + "/edits", edit)[1]["error"]["code"]]
P[2].stop(signal.SIGKILL)
codes += [call(P[1], ADA, doc + "/edits", edit)[1]["error"]["code"]]
end("" if codes == ["run_closed"] * 2 else f"with the laptop shut, and then a server dead too, the edit gets {codes}")
