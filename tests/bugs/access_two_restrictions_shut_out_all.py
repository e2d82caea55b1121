"""Two people restrict an open document at once, each without the other, and nobody can open it: not even its creator.

Both lists name Ada, who created it, and Ben. CONTROL=1: one list also names the other's author.
"""

import os
import time

from _cluster import ADMIN, cluster, cut, heal, settle
from _peers import call, new, ok, token, verdict, wait_for

P = cluster(4)
TOKENS = {name: token(name) for name in ("ada", "ben", "eve", "zed")}
doc, _ = new(P[0], TOKENS["ada"], "Pay within 30 days.", replicas=4)
settle(P)
cut(P[:2], P[2:])
time.sleep(3)
more = ["zed"] if os.environ.get("CONTROL") else []
one = ok(P[0], TOKENS["eve"], doc + "/share", {"authors": ["ada", "ben", *more]})
other = ok(P[2], TOKENS["zed"], doc + "/share", {"authors": ["ada", "ben"]})
wait_for(lambda: one["saved"] and other["saved"], 0, "a share was not saved")
heal()
settle(P)
statuses = {name: call(P[0], tok, doc)[0] for name, tok in TOKENS.items()}
print(one["authors"], other["authors"], "->", ok(P[0], ADMIN, doc + "/access")["authors"], statuses)
verdict((statuses["ada"], statuses["ben"]) != (200, 200))
