"""A peer that mends a damaged record from a replica that is behind forgets a saved removal which it holds intact, and
serves the removed user.
"""

import time

from _cluster import ADA, edit, kill, ready, safe, server, start, terminate
from _faults import flip
from _peers import call, end, need, new, ok, token, until

P = A, B, C = [server(i) for i in (1, 2, 3)]
start(P, P)
ready(*P)
eve = token("eve")
D, _ = new(A, ADA, "One.", authors=["eve"])
safe(A)
ok(A, eve, D)
kill(C)
need(edit(A, ADA, D, "One", "FIRSTEDIT")[1].get("saved"), "not saved")
time.sleep(0.2)
need(ok(A, ADA, D + "/share", {"authors": []})["saved"], "not saved")
time.sleep(3)
terminate(A, B)
flip(A, "FIRSTEDIT")
start([A, C], P)
time.sleep(5)
code, reply = call(A, eve, D)
print("the removed user gets", code, reply.get("text"))
start([B], P)
need(until(lambda: call(A, ADA, D)[1].get("text") == "FIRSTEDIT.", 10), "the document is not mended when m2 is back")
end(code == 200 and "m1 let a removed user in, although the removal is intact on its own disk")
