"""Ada joins two paragraphs while Ben adds a sentence to the second and Cyd deletes its old one. A server parts the lines again.
That repair does not depend on Cyd's deletion. So Ada's join stays undone when Cyd's run is taken back, and a restore of the version
before the deletion gives another text than that version has, without `adjusted`.

In the control Cyd has seen both edits."""

from _cluster import cluster, settle, text
from _peers import give_up, new, ok, token, verdict

ADA, BEN, CYD = token("ada"), token("ben"), token("cyd")
TEXT, OLD = "Fees are due.\n\nTax is extra.\n\nThe law is English.\n", "Tax is extra."
P = cluster(relayed=False)
p = P[0]


def is_exact(races, restores):
    doc, first = new(p, ADA, TEXT)

    def edit(who, base, at, delete, insert):
        return ok(p, who, doc + "/edits", {"base": base, "edits": [{"at": at, "delete": delete, "insert": insert}]})

    edit(ADA, first, TEXT.index("\n"), 2, " ")
    edit(BEN, first, TEXT.index(OLD) + len(OLD), 0, " Duty is included.")
    before = ok(p, ADA, doc)
    base, seen = (first, TEXT) if races else (before["version"], before["text"])
    run = edit(CYD, base, seen.index(OLD), len(OLD), "")["run"]
    settle(P)
    restore = {"base": ok(p, CYD, doc)["version"], "edits": [{"restore": before["version"]}]}
    reply = ok(p, CYD, doc + "/edits", restore) if restores else ok(p, CYD, doc + "/reverts", {"run": run})
    settle(P)
    print(f"{before['text']!r} -> {text(p, doc)!r}", [reply.get(it) for it in ("adjusted", "kept", "check")])
    return text(p, doc) == before["text"]


if not all([is_exact(False, True), is_exact(False, False)]):
    give_up("the control")
verdict(not all([is_exact(True, True), is_exact(True, False)]))
