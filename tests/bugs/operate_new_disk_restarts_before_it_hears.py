"""An edit is saved on two servers of a cut-off office. One dies, and the other office gives it up with no flag. The second gets a new
disk and is restarted once before the cut ends. The order is then not voided, and `status` says Safe without the edit.

CONTROL=1 leaves out that restart.
"""

import os
import shutil
import time

from _cluster import ADMIN, cluster, cut, heal, settle, status, text
from _peers import give_up, new, ok, token, until, verdict

P, ADA = cluster(5), token("ada")
doc, _ = new(P[0], ADA, "Pay in 30 days.")
settle(P)
time.sleep(3)
homes = {it["machine"] for it in ok(P[0], ADA, doc)["replicas"]}
(A, B, C), (D, E) = ([p for p in P if (p.name in homes) == is_home] for is_home in (True, False))
cut([A, B, E], [C, D])
time.sleep(3)
ok(A, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["saved"] or give_up("not saved")
A.stop(), B.stop()
shutil.rmtree(B.dir)
time.sleep(3)
print("drain:", ok(C, ADMIN, "/cluster/drain", {"machine": A.name}))
time.sleep(1)
B.join = P
B.start()
time.sleep(8)
if not os.environ.get("CONTROL"):
    B.stop(15)
    B.start()
    time.sleep(3)
heal()
is_safe = until(lambda: status(C).get("safe"), 20)
found = text(C, doc)
print("safe:", bool(is_safe), found, [it["machine"] for it in status(C)["peers"]])
verdict(is_safe and "60" not in found)
