"""Two machines that were cut off together are given up. `drain` says to keep their disks until status says Safe, and it
says so at once, while saved edits are only on those disks.
"""

# needs: time

import signal
import time

from _cluster import ADA, ADMIN, cli, edit, kill, ready, safe, server, start, status, tell
from _peers import call, end, need, ok, until
from _writers import homes

P = [server(i) for i in range(1, 6)]
start(P, P[:3])
ready(*P)
safe(P[0], 5)
made = [ok(P[0], ADA, "/docs", {"title": "t", "text": "Pay 30 days."}) for _ in range(30)]
safe(P[0], 5)
time.sleep(3)
office = [p for p in P if p["machine"] in homes(made[0])[:2]]
rest = [p for p in P if p not in office]
D = "/docs/" + made[0]["id"]
ok(office[0], ADA, D)
tell(signal.SIGSTOP, *rest)
time.sleep(3)
need(edit(office[0], ADA, D, "30", "45")[1].get("saved"), "not saved")  # the pause stands in for a partition
kill(*office)
tell(signal.SIGCONT, *rest)
time.sleep(3)
drains = [cli(rest[0], ADMIN, "drain", p["machine"]) for p in office]
need(not drains[0].returncode, "one dead machine cannot be given up")
print(drains[1].stdout, drains[1].stderr)
is_safe = until(lambda: status(rest[0]).get("safe"), 10)
doc = call(rest[0], ADA, D)[1]
print("safe:", bool(is_safe), doc.get("text"), [it["in_touch"] for it in doc.get("replicas", [])])
end(
    is_safe
    and "45" not in doc.get("text", "")
    and "until `retract status` says Safe" in drains[1].stderr
    and "the operator is told that the only disks with a saved edit can go"
)
