"""A peer that mends a damaged record from a replica that is behind erases its intact later changes. A saved edit whose
other copy is damaged is then lost, and status says Safe.
"""

# needs: time

import os
import time

from _cluster import ADA, edit, kill, ready, safe, server, start, status, terminate
from _faults import flip
from _peers import call, end, need, new, until

LATE = float(os.environ.get("LATE", "15"))  # with 0, all three start together and nothing is lost
P = A, B, C = [server(i) for i in (1, 2, 3)]
start(P, P)
ready(*P)
D, _ = new(A, ADA, "One. Two. Three.")
safe(A)
kill(C)  # m3 is rebooting
for find, word in ("One", "FIRSTEDIT"), ("Two", "SECONDEDIT"), ("Three", "THIRDEDIT"):
    need(edit(A, ADA, D, find, word)[1].get("saved"), "not saved")
    time.sleep(0.2)
terminate(A, B)
flip(A, "FIRSTEDIT")
flip(B, "SECONDEDIT")  # each edit is still intact on at least one disk
start([A, C], P)
time.sleep(LATE)
start([B], P)
ready(*P)


def texts():
    return [call(p, ADA, D)[1].get("text") for p in P]


whole = until(lambda: texts() == ["FIRSTEDIT. SECONDEDIT. THIRDEDIT."] * 3, 10)
s = status(A)
print(texts(), "safe:", s.get("safe"), "damaged:", [q["damaged"] for q in s["peers"]])
end(not whole and "saved edits are lost, although none was damaged in every copy")
