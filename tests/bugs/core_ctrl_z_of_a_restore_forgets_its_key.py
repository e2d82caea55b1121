"""A keyed Ctrl-Z of a restore that someone has just undone gets 200, but its key is not stored. Its retry after a redo undoes that.

In the control nobody has.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, KIM = token("ada"), token("kim")
peer = cluster()[0]


def acts_again(undoer):
    doc, first = new(peer, ADA, "Pay in 30 days.\n")
    base = ok(peer, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["version"]
    restore = ok(peer, ADA, doc + "/edits", {"base": base, "edits": [{"restore": first}]})
    undo = undoer and ok(peer, undoer, f"{doc}/reverts/{restore['revert']}/undo", {})["revert"]
    for more in ({"key": "z"}, {"key": "y", "redo": True}, {"key": "z"}):
        # A redo does not lift a colleague's undo.
        if undoer == KIM and "redo" in more:
            ok(peer, KIM, f"{doc}/reverts/{undo}/undo", {})
        ok(peer, ADA, doc + "/edits/undo", {"first": restore["change"], "last": restore["change"], **more})
        print(more, repr(text(peer, doc)))
    return "60" in text(peer, doc)


if acts_again(None):
    give_up("the control")
verdict(acts_again(KIM) | acts_again(ADA))
