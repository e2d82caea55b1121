"""A server whose disk is full passes edits on, but refuses every new document. FULL=0 is the control."""

import os

from _cluster import ADA, edit, health, ready, safe, server, servers, start
from _faults import limit_files
from _peers import call, end, need, new, until

P, X = servers(), server(4)
start([X], P[:1])
ready(X)
safe(P[0], 4)
D, _ = new(P[0], ADA, "Start.\n")
if os.environ.get("FULL") != "0":
    limit_files(X, 1)
    need(until(lambda: new(P[0], ADA, "x") and health(X).get("reason") == "disk_failed", 20), "the disk has not failed")
need(edit(X, ADA, D, "Start", "Begin")[0] == 200, "an edit is not passed on")
replies = [
    call(X, ADA, "/docs", {"title": "t", "text": "x", **key}) for i in range(5) for key in ({}, {"key": f"k{i}"})
]
failed = [reply for code, reply in replies if code != 201]
end(f"{len(failed)} of {len(replies)} new documents failed: {failed[0]}" if failed else "")
