"""An offline laptop serves a damaged copy without its owner's offline edits, and says `lost_changes: false`.

CONTROL=1 leaves the damage out.
"""

import os

from _cluster import ADA, cli, edit, laptop, ready, servers, start, terminate
from _faults import flip
from _peers import call, end, need, new, until

P = servers()
L, LEE = laptop(9, "lee")
D, _ = new(P[0], ADA, "Pay in 30 days, by post.")
start([L], P)
ready(L)
need(cli(L, LEE, "pin", D[6:]).returncode == 0, "no pin")
terminate(*P)
for find, replace in ("30", "sixty"), ("post", "fax"):
    need(edit(L, LEE, D, find, replace, "?stale=true", wait_ms=0)[0] == 202, "no offline edit")
terminate(L)
os.environ.get("CONTROL") or flip(L, "sixty")
start([L], P)
need(until(lambda: call(L, LEE, D + "?stale=true")[0] == 200, 60), "the laptop serves nothing")
code, reply = call(L, LEE, D + "?stale=true")
print(code, reply.get("text"), "lost_changes:", reply.get("lost_changes"))
end("both edits are gone, unsaid" if code == 200 and "fax" not in reply["text"] and not reply["lost_changes"] else "")
