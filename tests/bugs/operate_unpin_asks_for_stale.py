"""On a laptop that has started offline, `pin` and `unpin` say to pass --stale, which they do not take."""

from _cluster import ADA, cli, laptop, ready, servers, start, terminate
from _peers import call, end, need, new, until

P, (L, LEE) = servers(), laptop(9, "lee")
start([L], P)
ready(L)
doc = new(P[0], ADA, "Pay.")[0].removeprefix("/docs/")
need(cli(L, LEE, "pin", doc).returncode == 0, "no pin")
terminate(L, *P)
start([L], P)
need(until(lambda: call(L, LEE, "/me")[0] == 200, 20), "the laptop does not start")
said = cli(L, LEE, "pin", doc).stderr + cli(L, LEE, "unpin", doc).stderr
end(said if "--stale" in said or call(L, LEE, "/pins")[1]["docs"] else "")
