"""A server whose disk is full passes edits on, but refuses every new document. FULL=0 is the control."""

import os
import resource
import subprocess

from _operate import ADA, KEY, R, cluster, edit, end, health, need, ready, safe, server, until
from _peers import KIDS, call, new

P, X = cluster(), server(4)
line = ["--dir", X["dir"], "--key", KEY, "--machine", "m4", "--listen", X["listen"], "--http", X["url"][7:]]
# Python ignores SIGXFSZ, and so will the peer.
proc = subprocess.Popen([R, "peer", *line, "--join", P[0]["listen"]], stderr=subprocess.DEVNULL, restore_signals=False)
KIDS.append(proc)
ready(X)
safe(P[0], 4)
D, _ = new(P[0], ADA, "Start.\n")
if os.environ.get("FULL") != "0":
    resource.prlimit(proc.pid, resource.RLIMIT_FSIZE, (1, 1))
    need(until(lambda: new(P[0], ADA, "x") and health(X).get("reason") == "disk_failed", 20), "the disk has not failed")
need(edit(X, ADA, D, "Start", "Begin")[0] == 200, "an edit is not passed on")
replies = [
    call(X, ADA, "/docs", {"title": "t", "text": "x", **key}) for i in range(5) for key in ({}, {"key": f"k{i}"})
]
failed = [reply for code, reply in replies if code != 201]
end(f"{len(failed)} of {len(replies)} new documents failed: {failed[0]}" if failed else "")
