"""An agent adds `net` after an amount. During a cut one lawyer makes `10000` into `10500`, another spaces it as `10 000`, and a
reviewer takes the agent's word back. At the heal the servers' repair puts the old amount back: the saved `5` is gone, no report or
mark says so, and the undo does not return it. In the control nobody reverts, and the text reads `10 500`.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import give_up, new, ok, token, until, verdict, wait_for

ADA, LEE, BOB, AGENT = token("ada"), token("lee"), token("bob"), token("drafter", "agent")
a, b, c = P = cluster()


def splice(peer, who, doc, base, at, delete, insert):
    edit = {"at": at, "delete": delete, "insert": insert}
    return ok(peer, who, doc + "/edits", {"base": base, "edits": [edit], "wait_ms": 0 if peer is c else 3000})


def loses_the_edit(reverts):
    doc, first = new(a, ADA, "Pay EUR 10000 per month.\n")
    run = splice(a, AGENT, doc, first, 13, 0, " net")
    settle(P)
    cut([c], [a, b])
    splice(a, LEE, doc, run["version"], 10, 1, "5")["saved"] or give_up("the lawyer's edit is not saved")
    splice(c, BOB, doc, run["version"], 10, 0, " ")
    revert = reverts and ok(c, ADA, doc + "/reverts", {"run": run["run"], "include_unseen": True, "wait_ms": 0})
    heal()
    settle(P)
    is_lost = until(lambda: "5" not in text(a, doc), 1)
    wait_for(lambda: len({text(p, doc) for p in P}) == 1, 10, "the copies differ")
    places = ok(b, ADA, doc + "/places")
    print(repr(text(b, doc)), [(it.get("why") or it["kind"], it["text"]) for it in places["check"] + places["places"]])
    if revert:
        ok(b, ADA, f"{doc}/reverts/{revert['revert']}/undo", {})
        print("after the undo:", repr(text(b, doc)))
    return is_lost


loses_the_edit(False) and give_up("the control is wrong")
verdict(loses_the_edit(True))
