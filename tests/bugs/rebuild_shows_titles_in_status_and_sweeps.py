"""A rebuilt cluster awaits the server whose later backup restricts a document, and hides it from lists. Anyone still gets its title
from `status` and from a sweep's dry run.

In the control that server has come."""

# needs: time

import time

from _cluster import ADA, edit, kill, ready, safe, servers, start
from _peers import call, end, need, ok
from _rebuild import back_up, new_cluster, restore

old = servers()
doc = "/docs/" + ok(old[0], ADA, "/docs", {"title": "Takeover of Acme", "text": "Pay 30."})["id"]
edit(old[0], ADA, doc, "30", "40")
earlier = back_up(old, 0)
ok(old[0], ADA, doc + "/share", {"authors": ["ada"]})
later = back_up(old, 1)
kill(*old)
P, eve, ops = new_cluster(10)
restore(P[0], earlier)
restore(P[3], later)
start(P[:3], P)
ready(*P[:3])
time.sleep(3)


def leaks():
    calls = ("/docs", None), ("/cluster", None), ("/sweeps", {"author": "ada", "dry_run": True, "wait_ms": 1000})
    return [path for path, body in calls if "Acme" in str(call(P[1], eve, path, body))]


shown = leaks()
start(P[3:], P)
safe(P[0], 4, ops)
need(not leaks(), "the control")
end(shown and "the title is in " + ", ".join(shown) or "")
