"""Restoring one server's backup into another erases the `unauthorized` mark from a revoked token's edit, on every replica.

Controls: FROM=0 restores the server's own backup, and OTHERS=0 leaves out the edits that were made meanwhile.
"""

import os
import time

from _cluster import ADA, ADMIN, edit, ready, safe, servers, start, terminate, text_or_error
from _peers import TMP, end, need, new, ok, run, token, until

P, BOT = servers(), token("bot", "agent")
D, _ = new(P[0], ADA, "Start.\nOther.\n")
r = ok(P[2], BOT, D + "/runs", {"label": "l"})["run"]
need(edit(P[2], BOT, D, "Start.", "Start. honest", run=r)[0] == 200, "not saved")
safe(P[0], 3)
terminate(P[2])
for i in range(int(os.environ.get("OTHERS", "5"))):
    need(edit(P[0], ADA, D, "Other.", f"Other. a{i}")[0] == 200, "not saved")
time.sleep(3)
ok(P[0], ADMIN, "/tokens/revoke", {"token": BOT})
time.sleep(3)
# m3 has not heard, and takes an edit.
terminate(*P[:2])
start(P[2:], P)
need(
    until(
        lambda: (
            edit(P[2], BOT, D, "Start.", "Start. ROGUE", "?stale=true&alone=true", run=r, key="k", wait_ms=9)[0] == 202
        ),
        20,
    ),
    "no edit",
)
start(P[:2], P)
ready(*P)
safe(P[0], 3)


def marks():
    return [[it["text"] for it in ok(p, ADA, D + "/places")["check"] if it["why"] == "unauthorized"] for p in P]


time.sleep(3)
before = need(until(lambda: all(m := marks()) and m, 60), "no mark")
need(run("backup", "--dir", P[int(os.environ.get("FROM", "2"))]["dir"], TMP + "/b").returncode == 0, "no backup")
terminate(P[0])
need(run("restore", "--dir", P[0]["dir"], TMP + "/b").returncode == 0, "no restore")
start(P[:1], P)
ready(*P)
safe(P[0], 3)
time.sleep(3)
after = marks()
end("" if after == before else f"marks were {before}, and are {after}, in {text_or_error(P[1], D)!r}")
