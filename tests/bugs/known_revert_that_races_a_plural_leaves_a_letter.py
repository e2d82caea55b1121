"""A lawyer changes a word, and goes on to change it again while a reviewer on another server takes the first change
back. The text once had a word that nobody wrote. In the control the servers are not cut apart, and the second change
comes first.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import give_up, new, ok, token, verdict

ADA, LEE = token("ada"), token("lee")
a, b, c = P = cluster()


def has_formed_word(races):
    doc, _ = new(a, ADA, "Pay on each invoice.\n")

    def splice(at, delete, insert):
        edit = {"at": at, "delete": delete, "insert": insert}
        return ok(a, LEE, doc + "/edits", {"base": ok(a, LEE, doc)["version"], "edits": [edit], "wait_ms": 300})

    change = splice(12, 7, "milestone")["change"]
    settle(P)
    if races:
        cut([a], [b, c])
    splice(21, 0, "s")
    ok(b, ADA, doc + "/reverts", {"first": change, "last": change})
    heal()
    settle(P)
    places = ok(b, ADA, doc + "/places")
    print(repr(text(b, doc)), [(it.get("why") or it["kind"], it["text"]) for it in places["check"] + places["places"]])
    return not set(text(b, doc)[12:-2].split()) <= {"invoice", "milestone", "milestones"}


has_formed_word(False) and give_up("the control is wrong")
verdict(has_formed_word(True))
