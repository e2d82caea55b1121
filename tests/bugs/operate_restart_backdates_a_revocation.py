"""A revocation on a server that has started alone is dated by that server's last edit. A restart makes that date final, so
work that was saved while the token was good is marked `unauthorized` on every replica.

In the control, that server is not restarted before it meets the others.
"""

# needs: time

import signal
import time

from _cluster import ADMIN, cluster, cut, heal, settle
from _peers import call, give_up, new, ok, token, until, verdict

rita = token("rita")


def marks_after(restarts):
    a, b, c = peers = cluster(3)
    ada = token("ada")
    doc, _ = new(a, rita, "Pay within 30 days.")
    settle(peers)
    c.stop(signal.SIGTERM)
    time.sleep(2)
    if not ok(a, ada, doc + "/edits", {"edits": [{"find": "30", "replace": "45"}]})["saved"]:
        give_up("the edit is not saved")
    time.sleep(3)
    cut([c], [a, b])
    c.start()
    print("  the revocation gets", call(c, ADMIN, "/tokens/revoke", {"token": ada, "wait_ms": 0})[0])
    if restarts:
        c.stop(signal.SIGTERM)
        heal()
        c.start()
    heal()
    settle(peers)
    if call(a, ada, "/me")[0] != 401:
        give_up("the token is not revoked")
    marks = lambda p: [(it["why"], it["text"]) for it in ok(p, rita, doc + "/places")["check"]]
    until(lambda: all(marks(p) for p in peers), 3)
    until(lambda: not any(marks(p) for p in peers), 6)
    print("  marks:", found := [marks(p) for p in peers])
    [p.stop() for p in peers]
    return any(found)


print("control:")
if marks_after(False):
    give_up("the control")
print("with a restart:")
verdict(marks_after(True))
