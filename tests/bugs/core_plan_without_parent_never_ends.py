"""A server is cut off with an unsaved edit, and a pending keyed write on top of it. The edit's record is damaged, so the server
drops it, as documented. But it keeps the plan, which nobody can ever write. `status` says Safe. But once
another server's disk is replaced, `status` never says Safe again.

The control damages nothing."""
# needs: time

import glob
import time

from _cluster import ADMIN, cluster, cut, heal, settle, status, text
from _peers import call, give_up, new, ok, token, until, verdict

ada = token("ada")
A, B, C = P = cluster(3)


def flip(word):
    for name in glob.glob(A.dir + "/log-*"):
        data = bytearray(open(name, "rb").read())
        if (at := data.find(word.encode())) >= 0:
            data[at] ^= 1
            return open(name, "r+b").write(data)
    give_up("the edit is not in the log")


def trial(word, is_damaged):
    doc, _ = new(A, ada, "The buyer pays within 30 days.\n")
    settle(P)
    cut([A], [B, C])
    ok(A, ada, doc + "/edits", {"edits": [{"find": "buyer", "replace": word}], "wait_ms": 0})
    rename = {"title": "Sale", "key": "k"}
    if not call(A, ada, doc + "/rename", rename)[1].get("error", {}).get("pending"):
        give_up("the rename is not pending")
    # All lose power, so that nothing which the cut has held back arrives late.
    [p.stop() for p in P]
    if is_damaged:
        flip(word)
    heal()
    time.sleep(1)
    [p.start() for p in P]
    time.sleep(5)
    ok(A, ada, doc)
    if not until(lambda: status(B).get("safe"), 10):
        print("  accept-loss:", call(A, ADMIN, "/cluster/losses/accept", {"doc": doc[6:]})[0])
    settle(P)
    print(f"damaged: {is_damaged}; Safe with the text {text(B, doc)!r}")
    C.wipe()
    C.start()
    time.sleep(2)
    is_safe = until(lambda: status(B).get("safe"), 45, 1)
    seen = status(B)
    print("  Safe after a new disk:", is_safe, seen.get("at_risk"), [it.get("undecided") for it in seen["peers"]])
    return is_safe


if not trial("lessee", False):
    give_up("the control failed")
verdict(not trial("tenant", True))
