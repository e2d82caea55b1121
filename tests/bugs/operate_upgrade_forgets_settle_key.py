"""A keyed settlement that ab9a881 took gets 409 `key_reused` when it is sent again unchanged after the upgrade.
CONTROL=1 restarts the old release instead.
"""

# needs: old

import os

from _operate import ADA, edit, end, mint, need, ready, safe, server, start, stop
from _peers import R, call, new, ok

OLD = need(os.environ.get("RETRACT_OLD"), "set RETRACT_OLD")
P = [server(i) for i in (1, 2, 3)]
start(P, P, binary=OLD)
ready(*P)
D, _ = new(P[0], ADA, "Pay in 30 days by post.")
run = edit(P[0], mint("bot", "agent"), D, "30 days", "60 weeks")[1]["run"]
edit(P[0], ADA, D, "60", "45")
ok(P[0], ADA, D + "/reverts", {"run": run})
path = f"{D}/places/{need(ok(P[0], ADA, D + '/places')['places'], 'no place')[0]['id']}/settle"
ok(P[0], ADA, path, {"action": "leave", "key": "once"})
stop(*P)
start(P, P, binary=OLD if os.environ.get("CONTROL") else R)
safe(P[0], 3)
code, reply = call(P[0], ADA, path, {"action": "leave", "key": "once"})
end(f"the retry gets {code} {reply}" if code != 200 else "")
