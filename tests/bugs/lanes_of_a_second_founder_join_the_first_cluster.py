"""`found` is run on a new disk by mistake. The server's first lane is refused, but its others join the old cluster.

It then calls new documents saved that it cannot open, and holds the other cluster's. With `--control` it has one core.
"""

import sys

from _cluster import ADA, server, settle, status
from _peers import call, end, need, new, run, until, wait_for

CORES = "1" if "--control" in sys.argv else "4"
second, *first = peers = [server(i) for i in (1, 2, 3)]
for peer in peers:
    peer.join = peers
    peer.start("--cores", CORES)
settle(peers)
for number in range(20):
    new(first[0], ADA, f"Text {number}.\n")
settle(peers)
second.wipe()
need(run("found", "--dir", second.dir).returncode == 0, "it was not founded")
second.start("--cores", CORES)
wait_for(lambda: status(first[0]).get("outsiders"), 30, "status names no other cluster")


def saved_on_second() -> str | None:
    reply = call(second, ADA, "/docs", {"title": "t", "text": "New.\n", "wait_ms": 500})[1]
    return "/docs/" + reply["id"] if reply.get("saved") else None


doc = until(saved_on_second, 15)
print(run("verify", "--dir", second.dir).stdout)
end(
    doc
    and f"a cluster of one machine saved a document; reading it there gives {call(second, ADA, doc)[0]}, "
    f"and in the other cluster {call(first[0], ADA, doc)[0]}"
)
