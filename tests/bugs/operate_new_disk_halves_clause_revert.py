"""While one server has a new disk and another is off, a revert by clause takes back half of the run's saved edits there.

The run's second edit is saved on two servers while the third is off. The one that took it gets a new disk, and the other
restarts. The revert should wait or be refused meanwhile. In the control the first server keeps its disk.
"""

from _cluster import cluster, settle, text
from _peers import call, give_up, new, ok, token, verdict, wait_for

TEXT = "1. Fees. Pay within 30 days. Late payment bears no interest.\n\n2. Term. One year.\n"
bot, rita = token("bot", "agent"), token("rita")


def is_halved(has_new_disk):
    a, b, c = peers = cluster(3, relayed=False)
    doc, _ = new(a, rita, TEXT)
    run = ok(c, bot, doc + "/runs", {"label": "Fees"})["run"]
    edit = lambda old, new: ok(c, bot, doc + "/edits", {"run": run, "edits": [{"find": old, "replace": new}]})
    edit("30", "10")
    settle(peers)
    a.stop()
    if not edit("no interest", "double interest")["saved"]:
        give_up("the edit is not saved")
    ok(c, bot, f"{doc}/runs/{run}/close", {})
    b.stop()
    c.wipe() if has_new_disk else c.stop()
    a.start()
    c.start()
    # After the loss of a disk, a plain read waits for the server that is off.
    read = doc + ("?stale=true" if has_new_disk else "")
    wait_for(lambda: all(call(it, rita, read)[0] == 200 for it in (a, c)), 20, "the document does not open")
    code, reply = call(a, rita, doc + "/reverts", {"run": run, "clause": "1"})
    b.start()
    settle(peers)
    after = text(a, doc)
    print(
        "new disk:" if has_new_disk else "control:",
        code,
        [reply.get(it) for it in ("state", "unreachable")],
        repr(after),
    )
    [p.stop() for p in peers]
    return code < 300 and after != TEXT


if is_halved(False):
    give_up("the control")
verdict(is_halved(True))
