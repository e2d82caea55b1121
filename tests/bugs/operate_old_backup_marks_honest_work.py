"""Restoring an older backup into one server marks honest work `unauthorized` on every replica, for good.

All three servers held Ada's edit when her token was revoked, and all heard of that at once. Later two disks are replaced,
one at a time. The third is replaced and seeded from a backup that is older than her edit. In the control it starts empty.
"""

# needs: time

import time

from _cluster import ADMIN, cluster, settle
from _peers import give_up, new, ok, run, token, until, verdict

rita = token("rita")


def marks_after(restores):
    a, _, c = peers = cluster(3, relayed=False)
    ada, backup = token("ada"), c.dir + ".backup"
    doc, _ = new(a, rita, "Pay in 30 days.")
    settle(peers)
    c.process.terminate()
    c.process.wait()
    if run("backup", "--dir", c.dir, backup).returncode:
        give_up("no backup")
    c.start()
    ok(a, ada, doc + "/edits", {"edits": [{"find": "30", "replace": "45"}]})
    settle(peers)
    time.sleep(2)
    if ok(a, ADMIN, "/tokens/revoke", {"token": ada})["unconfirmed"]:
        give_up("a server has not heard of the revocation")
    time.sleep(2)
    for p in peers:
        p.wipe()
        if p is c and restores and run("restore", "--dir", c.dir, backup).returncode:
            give_up("no restore")
        p.start()
        settle(peers)
    marks = lambda p: [(it["why"], it["text"]) for it in ok(p, rita, doc + "/places")["check"]]
    until(lambda: all(marks(p) for p in reversed(peers)), 3)
    until(lambda: not any(marks(p) for p in peers), 6)
    print("with the backup:" if restores else "control:", found := [marks(p) for p in peers])
    [p.stop() for p in peers]
    return any(found)


if marks_after(False):
    give_up("the control")
verdict(marks_after(True))
