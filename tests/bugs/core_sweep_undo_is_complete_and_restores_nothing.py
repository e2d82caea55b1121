"""A sweep is undone, and someone restores the swept version. Another undo of the sweep is then `complete`, and restores nothing.

In the control the sweep's revert is put back by undoing its undo.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, KIM = token("ada"), token("kim")
peer = cluster()[0]


def is_false(agent, by_restore):
    doc, _ = new(peer, ADA, "Pay in 30 days.\n")
    ok(peer, token(agent, "agent"), doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    undo = f"/sweeps/{ok(peer, KIM, '/sweeps', {'author': agent})['sweep']}/undo"
    swept = ok(peer, ADA, doc)["version"]
    ok(peer, KIM, undo, {"key": "first"})
    if by_restore:
        ok(peer, ADA, doc + "/edits", {"base": ok(peer, ADA, doc)["version"], "edits": [{"restore": swept}]})
    else:
        ok(peer, ADA, f"{doc}/reverts/{ok(peer, ADA, doc + '/reverts')['reverts'][0]['revert']}/undo", {})
    reply = ok(peer, KIM, undo, {"key": "second"})
    print("complete:", reply["complete"], [(it["state"], it.get("error")) for it in reply["docs"]], text(peer, doc))
    return reply["complete"] and "60" not in text(peer, doc)


if is_false("one", False):
    give_up("the control")
verdict(is_false("two", True))
