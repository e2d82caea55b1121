"""`revoke` fails on a server whose disk is full, although the revocation has taken effect and two machines have stored it."""

import resource
import subprocess

from _operate import KEY, OPS, R, cluster, end, mint, ready, safe, server
from _peers import KIDS, call

P, X, EVE = cluster(), server(4), mint("eve")
line = ["--dir", X["dir"], "--key", KEY, "--machine", "m4", "--listen", X["listen"], "--http", X["url"][7:]]
# Python ignores SIGXFSZ, and so will the peer.
proc = subprocess.Popen([R, "peer", *line, "--join", P[0]["listen"]], stderr=subprocess.DEVNULL, restore_signals=False)
KIDS.append(proc)
ready(X)
safe(P[0], 4)
resource.prlimit(proc.pid, resource.RLIMIT_FSIZE, (1, 1))
code, reply = call(X, OPS, "/tokens/revoke", {"token": EVE, "wait_ms": 30_000}, timeout=60)
end("" if code == 200 and "m4" in reply["unconfirmed"] else f"the reply is {code} {reply}")
