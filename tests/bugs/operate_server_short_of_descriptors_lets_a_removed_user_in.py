"""Once a server has file descriptors again, it answers from its old copies, and lets in someone who was removed meanwhile.

With `--control` the server is paused for as long.
"""

import resource
import signal
import sys
import threading

from _cluster import ADA, ADMIN, cluster, edit, health, settle, status, tell
from _peers import call, each, end, need, new, ok, token, wait_for

P, EVE, CONTROL = cluster(3, relayed=False), token("eve"), "--control" in sys.argv
docs = [new(P[1], ADA, "Pay in 30 days.", authors=["ada", "eve"])[0] for _ in range(24)]
settle(P)
each(lambda doc: ok(P[0], EVE, doc), docs)
limit = resource.prlimit(P[0].pid, resource.RLIMIT_NOFILE)
if CONTROL:
    tell(signal.SIGSTOP, P[0])
else:
    resource.prlimit(P[0].pid, resource.RLIMIT_NOFILE, (3, limit[1]))
ok(P[1], ADMIN, "/matters", {"name": "Has each server open a file"})


def is_out() -> bool:
    return any(it["disk_failure"] or not it["up"] for it in status(P[1])["peers"] if it["peer"] == P[0].name)


wait_for(is_out, 30, "the fault was not noticed")
for doc in docs:
    need(ok(P[1], ADA, doc + "/share", {"remove": ["eve"]})["saved"], "the removal")
    need(edit(P[1], ADA, doc, "30", "90")[1].get("saved"), "the edit")
settled, let_in = threading.Event(), set()


def pry(some: list[str]) -> None:
    while not settled.is_set():
        for doc in some:
            if call(P[0], EVE, doc, timeout=10)[0] == 200:
                let_in.add("saves an edit" if edit(P[0], EVE, doc, "Pay", "Never pay")[1].get("saved") else "reads")


threads = [threading.Thread(target=pry, args=[docs[i::4]]) for i in range(4)]
for thread in threads:
    thread.start()
resource.prlimit(P[0].pid, resource.RLIMIT_NOFILE, limit)
tell(signal.SIGCONT, P[0])
wait_for(lambda: health(P[0]).get("ready"), 30, "it does not carry on")
settle(P)
settled.set()
for thread in threads:
    thread.join()
end(f"Eve {' and '.join(sorted(let_in))} after her removal" if let_in else "")
