"""Kim's undo brought back two runs, and Lee accepted one. A sparing sweep of Kim on an upgraded server is complete and right.
A resume of it on a server of the last release takes the accepted run too.

In the control the resume goes to an upgraded server.
"""

# needs: last

import signal

from _cluster import cluster, settle, text
from _peers import LAST, give_up, new, ok, token, verdict

BOT, LEE = token("bot", "agent"), token("lee")
a, b, old = P = cluster()
old.stop(signal.SIGTERM)
old.binary = LAST
old.start()
settle(P)


def story(name, peer):
    doc = new(a, LEE, "Pay in 30 days.\nThe law is English.\n")[0]
    runs = [ok(a, BOT, doc + "/runs", {"label": label})["run"] for label in "ab"]
    for run, (was, word) in zip(runs, [("30", "45"), ("English", "Swiss")], strict=True):
        ok(a, BOT, doc + "/edits", {"run": run, "edits": [{"find": was, "replace": word}]})
    revert = ok(a, LEE, doc + "/reverts", {"author": "bot"})["revert"]
    ok(a, token(name), f"{doc}/reverts/{revert}/undo", {})
    ok(a, LEE, f"{doc}/runs/{runs[0]}/accept", {"previewed": ok(a, LEE, doc)["version"]})
    sweep = ok(a, LEE, "/sweeps", {"author": name, "spare_accepted": True})
    if not sweep["complete"] or text(a, doc) != "Pay in 45 days.\nThe law is English.\n":
        give_up("the sweep")
    settle(P)
    read = ok(peer, LEE, "/sweeps/" + sweep["sweep"])["complete"]
    ok(peer, LEE, f"/sweeps/{sweep['sweep']}/resume", {})
    settle(P)
    print(peer.name, "reads complete:", read, repr(text(a, doc)))
    return "45" not in text(a, doc)


if story("kim1", b):
    give_up("the control")
verdict(story("kim2", old))
