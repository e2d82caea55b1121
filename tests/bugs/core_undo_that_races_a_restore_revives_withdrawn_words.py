"""An agent withdraws `Swiss` by Ctrl-Z, or Ada takes it back. Lee reverts the run's span. Across a cut, Kim restores the original
and Lee undoes his revert. Neither side shows `Swiss`, but after the heal it is back. What Ada took back also returns with no cut.

The controls make only one of the two steps, or the undo before the restore.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
a, b, c, d = P = cluster(4)


def begin(by_ctrl_z):
    doc = new(a, ADA, "Pay in 30 days.\nThe law is English.\n", replicas=4)[0]
    run = ok(a, BOT, doc + "/runs", {})["run"]
    first, last = (
        ok(a, BOT, doc + "/edits", {"run": run, "edits": [{"find": old, "replace": word}]})["change"]
        for old, word in (("30", "45"), ("English", "Swiss"))
    )
    who, path = (BOT, "/edits/undo") if by_ctrl_z else (ADA, "/reverts")
    ok(a, who, doc + path, {"first": last, "last": last})
    return doc, ok(a, LEE, doc + "/reverts", {"first": first, "last": last})["revert"]


def restore(peer, doc, _):
    return ok(peer, KIM, doc + "/edits", {"base": ok(peer, KIM, doc)["version"], "edits": [{"restore": "original"}]})


def undo(peer, doc, revert):
    return ok(peer, LEE, f"{doc}/reverts/{revert}/undo", {})


for by_ctrl_z in (True, False):
    for order in ((undo,), (restore,), (undo, restore)):
        story = begin(by_ctrl_z)
        for step in order:
            step(a, *story)
        if "Swiss" in text(a, story[0]):
            give_up("the control")
uncut = begin(False)
restore(a, *uncut)
undo(a, *uncut)
stories = [begin(True), begin(False)]
settle(P)
cut([a, b], [c, d])
for story in stories:
    print("saved:", restore(a, *story)["saved"], undo(c, *story)["saved"], [text(p, story[0]) for p in (a, c)])
heal()
settle(P)
texts = [text(a, doc) for doc, _ in [*stories, uncut]]
print("healed", texts, [{k: v for k, v in ok(a, ADA, doc + "/places").items() if k != "version"} for doc, _ in stories])
verdict(any("Swiss" in it for it in texts))
