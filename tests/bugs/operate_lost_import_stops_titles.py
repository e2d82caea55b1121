"""One document whose import is lost stops everybody from naming any other by its title.

CONTROL=1 damages a later change instead.
"""

# needs: time

import os

from _cluster import ADA, cli, edit, ready, safe, servers, start, status, terminate
from _faults import flip
from _peers import end, need, new, ok, token, until

P, BOB = servers(), token("bob")
ok(P[0], BOB, "/docs", {"title": "Lease", "text": "One two."})
D, _ = new(P[0], ADA, "Original terms: pay in 30 days.", authors=["ada"])
need(edit(P[0], ADA, D, "30", "sixty")[0] == 200, "no edit")
safe(P[0], 3)
terminate(*P)
[flip(p, "sixty" if os.environ.get("CONTROL") else "Original terms") for p in P]
start(P, P)
ready(*P)
need(until(lambda: any(doc["lost_changes"] for doc in status(P[0]).get("at_risk", [])), 60), "no alarm")
failure = until(lambda: (done := cli(P[0], BOB, "cat", "Lease")).returncode and done.stderr, 30)
lasts = failure and not until(lambda: cli(P[0], BOB, "cat", "Lease").returncode == 0, 10)
need(until(lambda: cli(P[0], BOB, "cat", "Lease", "--stale").returncode == 0, 60), "--stale does not help")
end(failure if lasts else "")
