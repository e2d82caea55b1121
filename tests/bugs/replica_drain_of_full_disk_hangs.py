"""The drain of a machine whose disk has filled never ends, although the others hold all its documents."""

# needs: time

import os
import subprocess

from _cluster import ADA, ADMIN, cli, edit, health, ready, safe, server, start, status
from _faults import limit_files
from _peers import end, need, ok, until
from _writers import homes, prepend

P = [server(i) for i in range(1, 5)]
start(P, P[:3])
ready(*P)
safe(P[0], 4)
made = [
    it
    for it in (ok(P[0], ADA, "/docs", {"title": "t", "text": "Pay 30 days."}) for _ in range(12))
    if "m4" in homes(it)
]
need(made, "m4 has no document")
D = "/docs/" + made[0]["id"]
need(edit(P[3], ADA, D, "30", "45")[0] == 200, "no edit")
limit_files(P[3], 100_000)
prepend(P[3], ADA, D, made[0]["version"], os.urandom(100_000).hex(), wait_ms=500)
need(until(lambda: health(P[3]).get("reason") == "disk_failed", 5), "the disk did not fail")
try:
    done = cli(P[0], ADMIN, "drain", "m4", timeout=30)
    print(done.stdout, done.stderr)
except subprocess.TimeoutExpired as hung:
    done = None
    print(hung.stdout.decode())
print("documents by machine:", {q["machine"]: q["documents"] for q in status(P[0])["peers"]})
end(
    "the drain had not ended after 30 s"
    if not done
    else done.returncode
    and "the drain was refused"
    or "45" not in ok(P[0], ADA, D)["text"][-12:]
    and "the saved edit is gone"
)
