"""`retract share --remove` does not leave a cut-off peer that says the person was never let in, so they keep access."""

import subprocess

from _cluster import cluster, cut, settle
from _peers import R, call, give_up, new, ok, token, until, verdict, wait_for

peers, ada, bob = cluster(), token("ada"), token("bob")
a, b, c = peers


def is_removed(is_cut):
    doc, _ = new(b, ada, "The price is secret.", authors=["ada"])
    settle(peers)
    if is_cut:
        cut([a], [b, c])
        wait_for(lambda: call(a, ada, "/health")[1].get("ready") is False, 20, "the cut went unnoticed")
    ok(b, ada, doc + "/share", {"add": ["bob"]})
    if not is_cut:
        settle(peers)
    line = [R, "share", doc[6:], "--remove", "bob", "--url", ",".join(it["url"] for it in peers), "--token", ada]
    print("exit", subprocess.run(line, check=False).returncode, flush=True)
    return until(lambda: call(b, bob, doc)[0] == 403, 3)


if not is_removed(False):
    give_up("the control is wrong")
verdict(not is_removed(True))
