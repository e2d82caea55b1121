"""An offline laptop serves a damaged copy without its owner's offline edits, and says `lost_changes: false`.

CONTROL=1 leaves the damage out.
"""

import os

from _operate import ADA, cli, cluster, edit, end, laptop, need, ready, start, stop, until
from _peers import call, new
from _replica import flip

P = cluster()
L, LEE = laptop(9, "lee")
D, _ = new(P[0], ADA, "Pay in 30 days, by post.")
start([L], P)
ready(L)
need(cli(L, LEE, "pin", D[6:]).returncode == 0, "no pin")
stop(*P)
for find, replace in ("30", "sixty"), ("post", "fax"):
    need(edit(L, LEE, D, find, replace, "?stale=true", wait_ms=0)[0] == 202, "no offline edit")
stop(L)
os.environ.get("CONTROL") or flip(L, "sixty")
start([L], P)
need(until(lambda: call(L, LEE, D + "?stale=true")[0] == 200, 60), "the laptop serves nothing")
code, reply = call(L, LEE, D + "?stale=true")
print(code, reply.get("text"), "lost_changes:", reply.get("lost_changes"))
end("both edits are gone, unsaid" if code == 200 and "fax" not in reply["text"] and not reply["lost_changes"] else "")
