"""An agent inserts a word, and Lee overwrites it. Its revert rightly says `changed: false`, but the undo of that says
`changed: true` and changes nothing. So does the redo of a restore that stands.

In the control nobody overwrites the word, and the restore has been undone.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
a = cluster()[0]


def is_false(doc, path, body):
    before, changed = text(a, doc), ok(a, KIM, doc + path, body)["changed"]
    print(path[-5:], repr(before), repr(text(a, doc)), "changed:", changed)
    return changed != (text(a, doc) != before)


def undo(overwritten):
    doc, base = new(a, ADA, "The buyer shall pay 30 days later.\n")
    made = ok(a, BOT, doc + "/edits", {"base": base, "edits": [{"at": 20, "insert": "net "}]})
    if overwritten:
        ok(a, LEE, doc + "/edits", {"base": made["version"], "edits": [{"at": 16, "delete": 7, "insert": "remit"}]})
    return is_false(doc, f"/reverts/{ok(a, KIM, doc + '/reverts', {'run': made['run']})['revert']}/undo", {})


def redo(stands):
    doc = new(a, ADA, "Pay in 30 days.\n")[0]
    made = ok(a, KIM, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    change = ok(a, KIM, doc + "/edits", {"base": made["version"], "edits": [{"restore": "original"}]})["change"]
    if not stands:
        ok(a, KIM, doc + "/edits/undo", {"first": change, "last": change})
    return is_false(doc, "/edits/undo", {"first": change, "last": change, "redo": True})


if undo(False) or redo(False):
    give_up("the control")
verdict(undo(True) | redo(True))
