"""All backups are restored into one folder, and that server dies before it has handed the documents on. Lists then lack most of
them and say `whole`. A plain `drain` gives the server up, after which `status` says Safe and those documents get 404.

In the control it dies after `status` has said Safe, and then the list is whole and a plain `drain` is enough."""

# needs: time, release

import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import ADA, cli, kill, ready, safe, servers, start, status
from _peers import call, end, need, new, ok, until
from _rebuild import back_up, new_cluster, restore

old = servers()
docs = list(ThreadPoolExecutor(8).map(lambda n: new(old[n % 3], ADA, "Pay.")[0], range(1000)))
backups = [back_up(old, n) for n in range(3)]
kill(*old)


def faults(n, is_early):
    P, eve, ops = new_cluster(n)
    a, b = P[:2]
    restore(a, *backups)
    start(P, P)
    ready(*P)
    if not is_early:
        need(until(lambda: status(a, ops).get("safe"), 90), "not Safe")
    kill(a)
    time.sleep(4)
    page, wrong = ok(b, eve, "/docs?limit=1000"), []
    if page["whole"] and not page["next"] and len(page["docs"]) < len(docs):
        wrong.append(f"a whole list has {len(page['docs'])} of {len(docs)} documents")
    if cli(b, ops, "drain", a["machine"]).returncode == 0:
        safe(b, 3, ops)
        listed = {"/docs/" + it["id"] for it in ok(b, eve, "/docs?limit=1000")["docs"]}
        if lost := sorted(set(docs) - listed):
            wrong.append(f"after a plain drain it is Safe without {len(lost)}, which get {call(b, eve, lost[0])[0]}")
    elif not is_early:
        wrong.append("a plain drain is refused")
    if not is_early and not page["whole"]:
        wrong.append("the list is not whole")
    kill(*P[1:])
    return wrong


need(not faults(10, False), "the control")
end("; ".join(faults(20, True)))
