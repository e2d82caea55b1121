"""One damaged import whose only sound holder is down stops lookups by title of every other document."""

import time

from _cluster import ADA, ADMIN, cli, kill, ready, safe, servers, start, terminate
from _faults import flip
from _peers import end, new, until

P = servers()
new(P[0], ADA, "sound one", title="Other")
safe(P[0], 3)
kill(P[1])
new(P[0], ADA, "import0x: pay in 30 days.", title="Lease")
time.sleep(0.5)
kill(P[2])
terminate(P[0])
flip(P[0], "import0x")
start(P[:2], P)
ready(*P[:2])
works = lambda: cli(P[1], ADMIN, "cat", "Other").returncode == 0
time.sleep(1)
found = until(works, 30)
end("" if found else "a sound document cannot be had by its title")
