"""Two new servers meet only each other while the cluster that both name in `--join` is out of reach. They must save
nothing, or the cluster must not then say Safe and 404. With `CONTROL=1` the second does not name the first.
"""

import os
import signal

from _cluster import ADA, ADMIN, health, kill, server, servers, start, status, tell
from _peers import call, end, new, until

P, X, Y = servers(), server(4), server(5)
new(P[0], ADA, "An old document.")
tell(signal.SIGSTOP, *P)
start([X], P)
start([Y], P if "CONTROL" in os.environ else [*P, X])
until(lambda: health(X).get("ready"), 10)
code, made = call(X, ADA, "/docs", {"title": "t", "text": "Pay in 30 days.", "wait_ms": 4000})
kill(X, Y)
tell(signal.SIGCONT, *P)
is_safe = until(lambda: status(P[0]).get("safe"), 20)
listed = call(P[0], ADMIN, "/docs")[1]
read = made.get("saved") and call(P[0], ADA, "/docs/" + made["id"])[0]
print(
    f"create: {code}, saved: {made.get('saved')}; the cluster: safe {is_safe}, list whole {listed.get('whole')}, read {read}"
)
end("a saved document is denied" if read == 404 else "")
