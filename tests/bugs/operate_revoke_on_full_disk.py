"""`revoke` fails on a server whose disk is full, although the revocation has taken effect and two machines have stored it."""

from _cluster import ADMIN, ready, safe, server, servers, start
from _faults import limit_files
from _peers import call, end, token

P, X, EVE = servers(), server(4), token("eve")
start([X], P[:1])
ready(X)
safe(P[0], 4)
limit_files(X, 1)
code, reply = call(X, ADMIN, "/tokens/revoke", {"token": EVE, "wait_ms": 30_000}, timeout=60)
end("" if code == 200 and "m4" in reply["unconfirmed"] else f"the reply is {code} {reply}")
