"""After the upgrade, a sweep's unchanged retry gets `key_reused`, and the history of access is false. Needs
$RETRACT_OLD, a binary of ab9a881.
"""

# needs: old

import os
import time

from _operate import ADA, cli, edit, end, mint, need, ready, safe, server, start, stop
from _peers import call, new, ok

OLD = need(os.environ.get("RETRACT_OLD"), "set RETRACT_OLD")
P = [server(i) for i in (1, 2, 3)]
start(P, P, binary=OLD)
ready(*P)
D, _ = new(P[0], ADA, "Pay in 30 days.")
need(edit(P[0], mint("bot", "agent"), D, "30", "60")[0] == 200, "no edit")
SWEEP = {"author": "bot", "key": "once"}
name = ok(P[0], ADA, "/sweeps", SWEEP)["sweep"]
need(ok(P[0], ADA, "/sweeps", SWEEP)["sweep"] == name, "no retry")
ok(P[0], ADA, D + "/share", {"authors": ["ada", "eve"]})
ok(P[0], ADA, D + "/share", {"authors": ["ada"]})
time.sleep(1)
stop(*P)
start(P, P)
ready(*P)
safe(P[0], 3)
code, reply = call(P[0], ADA, "/sweeps", SWEEP)
undone = call(P[0], ADA, f"/sweeps/{name}/undo", {})[0] == 200 and ok(P[0], ADA, D)["text"] == "Pay in 60 days."
by_new_name = call(P[0], ADA, f"/sweeps/{reply.get('sweep')}")[1].get("docs", [])
history = cli(P[0], ADA, "share", D[6:], "--history").stdout
print(
    f"the same sweep again: {code} {reply.get('sweep') or reply}\nIt was open to all, then to ada and eve, then to ada. The history says:\n{history}",
    end="",
)
end(
    " and ".join(
        what
        for what, is_wrong in [
            ("the retry is refused", code != 200 or [it["state"] for it in reply["docs"]] != ["reverted"]),
            ("its two names are not one sweep", not undone or [it["state"] for it in by_new_name] != ["restored"]),
            ("the history is false", not history or "At first it was open to ada." in history),
        ]
        if is_wrong
    )
)
