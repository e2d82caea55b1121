"""ab9a881 starts on an upgraded folder, and erases saved edits, restrictions and all revocations. Needs $RETRACT_OLD, a
binary of ab9a881.
"""

# needs: old

import os
import time

from _operate import ADA, OPS, edit, end, mint, need, ready, safe, server, start, status, stop, text, until
from _peers import call, new, ok

OLD = need(os.environ.get("RETRACT_OLD"), "set RETRACT_OLD")
EVE, MAL = mint("eve"), mint("mal")
P = [server(i) for i in (1, 2, 3)]
start(P, P, binary=OLD)
ready(*P)
D, _ = new(P[0], ADA, "Pay in 30 days.")
ok(P[0], OPS, "/tokens/revoke", {"token": MAL})
time.sleep(1)
stop(*P)
start(P, P)
ready(*P)
safe(P[0], 3)
need(
    edit(P[0], ADA, D, "30", "45")[0] == 200 and call(P[0], ADA, D + "/share", {"authors": ["ada"]})[0] == 200,
    "not saved",
)
safe(P[0], 3)
look = lambda: (text(P[0], D), call(P[0], EVE, D)[0], call(P[0], MAL, "/me")[0])
before = look()
need(before == ("Pay in 45 days.", 403, 401), before)
stop(*P)
# The old release may refuse to start, or fail in any other way, as long as it changes nothing.
start(P, P, binary=OLD)
time.sleep(3)
text(P[0], D)
time.sleep(2)
stop(*P)
start(P, P)
ready(*P)
is_safe = until(lambda: status(P[0]).get("safe"), 10)
after = look()
print(
    f"text, a shut-out user, a revoked token\nupgraded:              {before}\nrolled back and forth: {after}, Safe: {is_safe}"
)
end("" if after == before else "the old release has changed the folders")
