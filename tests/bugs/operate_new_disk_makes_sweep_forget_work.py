"""A sweep that began while a server had a new disk and another was off calls earlier work later, and is `complete` without it.

An agent's edit is saved on two servers while the third is off. The one that took it gets a new disk, and the other
restarts. A sweep begins meanwhile, and is resumed once all is Safe. In the control the first server keeps its disk.
"""

from _cluster import cluster, settle, text
from _peers import call, give_up, new, ok, token, verdict, wait_for

bot, rita = token("bot", "agent"), token("rita")


def is_forgotten(has_new_disk):
    a, b, c = peers = cluster(3, relayed=False)
    doc, _ = new(a, rita, "Liability is capped.")
    settle(peers)
    a.stop()
    if not ok(c, bot, doc + "/edits", {"edits": [{"find": "capped", "replace": "unlimited"}]})["saved"]:
        give_up("the edit is not saved")
    b.stop()
    c.wipe() if has_new_disk else c.stop()
    a.start()
    c.start()
    wait_for(lambda: all(call(p, "", "/health")[1].get("ready") for p in (a, c)), 20, "two servers are not ready")
    wait_for(lambda: call(a, rita, "/docs")[1].get("unreachable") == [b.name], 20, "more than one server is silent")
    sweep = ok(a, rita, "/sweeps", {"author": "bot"})
    print(f"  the sweep: complete {sweep['complete']}, unreachable {sweep['unreachable']}")
    b.start()
    settle(peers)
    last = ok(a, rita, f"/sweeps/{sweep['sweep']}/resume", {"unsure": "take"})
    print(f"  a resume that takes all: complete {last['complete']}, {len(last['docs'])} documents, {text(a, doc)!r}")
    stands = "unlimited" in text(a, doc)
    [p.stop() for p in peers]
    return last["complete"] and stands


print("control:")
if is_forgotten(False):
    give_up("the control")
print("with a new disk:")
verdict(is_forgotten(True))
