"""A laptop's share from before the upgrade, merged with a later removal, shuts everyone out, the creator too. Needs
$RETRACT_OLD, a binary of ab9a881.
"""

# needs: old

import os
import time

from _operate import ADA, OPS, cli, end, laptop, mint, need, ready, safe, server, start, stop
from _peers import call, new, ok

OLD = need(os.environ.get("RETRACT_OLD"), "set RETRACT_OLD")
EVE = mint("eve")
P = [server(i) for i in (1, 2, 3)]
L, lee = laptop(9, "lee", binary=OLD)
start([*P, L], P, binary=OLD)
ready(*P, L)
D, _ = new(P[0], ADA, "Pay in 30 days.", authors=["ada", "eve", "lee"])
need(cli(L, lee, "pin", D[6:], binary=OLD).returncode == 0, "no pin")
time.sleep(1)
stop(*P)
time.sleep(3)
need(call(L, lee, D + "/share", {"authors": None, "wait_ms": 0})[0] == 202, "Lee cannot open it to all while offline")
stop(L)
start(P, P)
ready(*P)
safe(P[0], 3)
ok(P[0], ADA, D + "/share", {"authors": ["ada", "lee"]})
start([L], P)
ready(L)
time.sleep(4)
codes = [call(P[0], who, D)[0] for who in (ADA, lee, EVE)]
print(
    "Ada, Lee, Eve:",
    codes,
    "\nauthors on a server:",
    ok(P[0], OPS, D)["authors"],
    "and on the laptop:",
    call(L, OPS, D)[1].get("authors"),
)
end("" if codes == [200, 200, 403] else "it should be open to Ada and Lee alone")
