"""A server says that its disk has failed, but each lane that has not written since takes one more edit, and fails it."""

import time

from _cluster import ADA, edit, health, ready, safe, server, servers, start
from _faults import limit_files
from _peers import end, need, new, until

P, X = servers(), server(4)
start([X], P[:1], "--cores", "6")
ready(X)
docs = [new(P[0], ADA, "Start.\n")[0] for _ in range(20)]
safe(P[0], 4)
limit_files(X, 1)


def has_failed() -> bool:
    new(P[0], ADA, "x")
    time.sleep(0.5)
    return health(X).get("reason") == "disk_failed"


need(until(has_failed, 30), "the disk has not failed")
time.sleep(3)
failed = [reply for code, reply in (edit(X, ADA, doc, "Start", "Begin") for doc in docs) if code != 200]
end(f"{len(failed)} of {len(docs)} edits failed: {failed[0]}" if failed else "")
