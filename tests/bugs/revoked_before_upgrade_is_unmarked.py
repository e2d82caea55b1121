"""A token that was revoked before the upgrade gets no mark on the edits that a laptop takes from it afterwards.

RETRACT_OLD names either earlier release. WHEN=after is the control.
"""

# needs: old

import os
import time

from _operate import ADA, OPS, cli, cluster, edit, end, laptop, mint, need, ready, safe, start, stop, text, until
from _peers import new, ok

OLD, WHEN = os.environ["RETRACT_OLD"], os.environ.get("WHEN", "before")
P, BOT = cluster(binary=OLD), mint("bot", "agent")
L, LEE = laptop(100, "lee", binary=OLD)
start([L], P, binary=OLD)
ready(L)
D, _ = new(P[0], ADA, "Start.\n")
need(cli(L, LEE, "pin", D[6:], binary=OLD).returncode == 0, "no pin")
time.sleep(1)
stop(L)
if WHEN == "before":
    ok(P[0], OPS, "/tokens/revoke", {"token": BOT})
time.sleep(2)
safe(P[0], 3)
stop(*P)
start(P, P)
ready(*P)
# For WHEN=before this is a repeat, which does not help.
ok(P[0], OPS, "/tokens/revoke", {"token": BOT})
time.sleep(3)
# The laptop is upgraded while it is offline.
stop(*P)
start([L], P)
need(
    until(
        lambda: edit(L, BOT, D, "Start.", "Start. ROGUE", "?stale=true&alone=true", key="k", wait_ms=9)[0] == 202, 20
    ),
    "no edit",
)
start(P, P)
ready(*P, L)
need(until(lambda: "ROGUE" in text(P[0], D), 20), "the edit does not arrive")


def is_marked():
    return any(it["why"] == "unauthorized" and "ROGUE" in it["text"] for it in ok(P[0], ADA, D + "/places")["check"])


end("" if until(is_marked, 60) else f"no mark in {text(P[0], D)!r}")
