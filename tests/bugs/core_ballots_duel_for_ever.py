"""A document has five holders, two of them in an office behind a line of 1 Mbit/s. A keyed paste of 200,000 characters is made there.
Its plan needs over a second to cross, so the second holder in that office takes it for abandoned, and outbids the first. The two
then outbid each other without end. The paste is never written, the line stays full, and keyed reverts there get `cut_off`.

The control makes the same paste without a key."""
# needs: time

import os
import time

from _cluster import cluster, settle, status, text
from _keys import ThinLine
from _peers import call, give_up, new, ok, token, until, verdict

SIZE, RATE = 200_000, 125_000
PATIENCE = 60
line = ThinLine()
P = cluster(5)
ada, bot, rex = token("ada"), token("bot", "agent"), token("rex")
# With the holder of the lowest ID in the small office, a first try needs no other.
ids = {it["machine"]: it["id"] for it in status(P[0])["peers"]}
P.sort(key=lambda p: ids[p.name])
line.near, here, there = P[3:], P[4], P[0]


def trial(**key):
    doc, _ = new(here, ada, "The buyer pays within 30 days.\n", replicas=5)
    edit = ok(here, bot, doc + "/edits", {"edits": [{"find": "30", "replace": "90"}]})
    settle(P)
    line.rate, line.carried, began = RATE, 0, time.time()
    paste = [{"at": 31, "delete": 0, "insert": " ".join(os.urandom(4).hex() for _ in range(SIZE // 9))}]
    code, reply = call(here, ada, doc + "/edits", {"base": edit["version"], "edits": paste, "wait_ms": 30_000, **key})
    print(f"paste {key}: {code} after {time.time() - began:.1f} s", reply.get("error", ""))
    arrived = until(lambda: len(text(there, doc)) > SIZE // 2, PATIENCE, 1)
    print(
        f"  written after {time.time() - began:.0f} s: {arrived}. The line has carried it {line.carried / SIZE:.0f} times."
    )
    began = time.time()
    code, reply = call(here, rex, doc + "/reverts", {"run": edit["run"], "key": "revert"})
    print(f"  a keyed revert of one word: {code} after {time.time() - began:.1f} s", reply.get("error", ""))
    seen = status(there)
    print("  safe:", seen["safe"], "undecided:", [it.get("undecided") for it in seen["peers"]])
    line.rate = None
    return arrived and code == 200


if not trial():
    give_up("the paste without a key did not get through")
verdict(not trial(key="paste"))
