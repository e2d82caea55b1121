"""A rebuilt cluster awaits the server whose later backup restricts a document. Then the founder's disk is replaced, or the founder
is drained. Nobody awaits that server any more: `status` says Safe, and anyone reads the document.

In the control the founder only restarts."""

# needs: time

import shutil
import time

from _cluster import ADA, cli, kill, ready, servers, start, status
from _peers import call, end, need, new, ok, until
from _rebuild import back_up, new_cluster, restore

old = servers()
secret, _ = new(old[0], ADA, "Secret")
backups = [back_up(old, 0), back_up(old, 1)]
ok(old[0], ADA, secret + "/share", {"authors": ["ada"]})
backups.append(back_up(old, 2))
kill(*old)


def leaks(n, event):
    P, eve, ops = new_cluster(n)
    a, b, c, d = P
    [restore(p, file) for p, file in zip((a, b, d), backups, strict=True)]
    start([a, b, c], P)
    ready(a, b, c)
    time.sleep(3)
    kill(a)
    if event == "new disk":
        shutil.rmtree(a["dir"])
    if event == "drain":
        time.sleep(4)
        cli(b, ops, "drain", a["machine"])
    else:
        start([a], P)
    is_read = until(lambda: call(b, eve, secret)[0] == 200, 10)
    print(f"{event}: Eve reads it: {bool(is_read)}, Safe: {bool(until(lambda: status(b, ops).get('safe'), 5))}")
    kill(a, b, c)
    return is_read


need(not leaks(10, "restart"), "the control")
end(", ".join(event for n, event in ((20, "new disk"), (30, "drain")) if leaks(n, event)))
