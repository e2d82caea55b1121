"""An agent makes 30 days into 45, and a lawyer into 60. A reviewer previews that and chooses `original`, while across a cut the lawyer
makes it 65. The servers' repair hides that saved key, which the reviewer never saw, and no place or mark tells of it (R3, R13).
In the control the lawyer retypes the whole number instead.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import give_up, new, ok, token, until, verdict, wait_for

ADA, LEE, AGENT = token("ada"), token("lee"), token("drafter", "agent")
a, b, c = P = cluster()


def loses(at, delete, insert):
    doc, _ = new(a, ADA, "Pay in 30 days.\n")

    def splice(who, at, delete, insert):
        edit = {"at": at, "delete": delete, "insert": insert}
        return ok(a, who, doc + "/edits", {"base": ok(a, who, doc)["version"], "edits": [edit]})

    run = splice(AGENT, 7, 2, "45")["run"]
    seen = splice(LEE, 7, 2, "60")["version"]
    settle(P)
    cut([c], [a, b])
    splice(LEE, at, delete, insert)["saved"] or give_up("the lawyer's edit is not saved")
    choice = {"run": run, "include_unseen": True, "contested": "original", "previewed": seen, "wait_ms": 0}
    ok(c, ADA, doc + "/reverts", choice)
    heal()
    settle(P)
    is_lost = until(lambda: insert not in text(a, doc), 1)
    wait_for(lambda: len({text(p, doc) for p in P}) == 1, 10, "the copies differ")
    places = ok(b, ADA, doc + "/places")
    print(repr(text(b, doc)), [(it.get("why") or it["kind"], it["text"]) for it in places["check"] + places["places"]])
    return is_lost


loses(7, 2, "75") and give_up("the control is wrong")
verdict(loses(8, 1, "5"))
