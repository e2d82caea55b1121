"""A rebuilt cluster awaits its last server, and so hides the restored documents from people's lists. Only the founder says that it
cannot vouch for a list. While that is dead or paused, the others give an empty list that is `whole`.

In the control the founder runs."""

# needs: time

import time

from _cluster import ADA, cli, kill, ready, servers, start
from _peers import end, need, new, ok
from _rebuild import back_up, new_cluster, restore

old = servers()
new(old[0], ADA, "Pay.")
backups = [back_up(old, n) for n in range(3)]
kill(*old)
P, eve, ops = new_cluster(10)
[restore(p, *backups) for p in P]
start(P[:3], P)
ready(*P[:3])
time.sleep(3)


def is_wrong():
    print(page := ok(P[1], eve, "/docs"))
    return page["whole"] and not page["docs"]


need(not is_wrong(), "the control")
kill(P[0])
time.sleep(4)
print(cli(P[1], eve, "list"))
end("an empty list is whole" if is_wrong() else "")
