"""A comparison across the Ctrl-Z of a move has hunks without `by`. The control is the Ctrl-Z of a replacement."""

from _cluster import cluster
from _peers import give_up, new, ok, token, verdict

KIM = token("kim")
a = cluster()[0]


def is_nameless(edit):
    doc = new(a, KIM, "Pay in 30 days.\nThe law is English.\nSend it by post.\n")[0]
    made = ok(a, KIM, doc + "/edits", {"edits": [edit]})
    since, names = made["version"], []
    for redo in (False, True, False):
        toggled = ok(a, KIM, doc + "/edits/undo", {"first": made["change"], "last": made["change"], "redo": redo})
        names += [it.get("by") for it in ok(a, KIM, f"{doc}/changes?since={since}")["hunks"]] or give_up("no change")
        since = toggled["version"]
    print(edit, names)
    return not all(names)


if is_nameless({"find": "30", "replace": "45"}):
    give_up("the control")
verdict(is_nameless({"move": {"find": "Pay in 30 days."}, "after": {"find": "The law is English."}}))
