"""On a laptop that has started offline, `pin` and `unpin` say to pass --stale, which they do not take."""

from _operate import ADA, cli, cluster, end, laptop, need, ready, start, stop, until
from _peers import call, new

P, (L, LEE) = cluster(), laptop(9, "lee")
start([L], P)
ready(L)
doc = new(P[0], ADA, "Pay.")[0].removeprefix("/docs/")
need(cli(L, LEE, "pin", doc).returncode == 0, "no pin")
stop(L, *P)
start([L], P)
need(until(lambda: call(L, LEE, "/me")[0] == 200, 20), "the laptop does not start")
said = cli(L, LEE, "pin", doc).stderr + cli(L, LEE, "unpin", doc).stderr
end(said if "--stale" in said or call(L, LEE, "/pins")[1]["docs"] else "")
