"""An agent restores a version in its run. The run's redline does not show that. A person accepts the whole run, and a sweep with
`spare_accepted` then cancels the restore all the same.

In the control the agent makes the same change by a quote.
"""
# open: reviewing-r2

from _known import cluster, give_up, text
from _peers import new, ok, token, verdict

peer, ada = cluster()[0], token("ada")


def changes(name, edit):
    bot = token(name, "agent", "--reviewer")
    doc, _ = new(peer, ada, "1. Fees. Pay in 30 days.\n\n2. Term. Two years.\n")
    ok(peer, token("bob"), doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    opened = ok(peer, bot, doc + "/runs", {"label": "Terms"})
    run = opened["run"]
    ok(peer, bot, doc + "/edits", {"run": run, "base": opened["version"], "edits": [edit]})
    ok(peer, bot, doc + "/edits", {"run": run, "edits": [{"find": "Two", "replace": "Ten"}]})
    read = ok(peer, ada, f"{doc}/runs/{run}/passages")
    review = ok(peer, ada, f"{doc}/runs/{run}/accept", {"previewed": read["version"]})["review"]
    accepted = text(peer, doc)
    ok(peer, ada, "/sweeps", {"author": name, "spare_accepted": True})
    print([it["written"] for it in read["passages"]], review, repr(accepted), "->", repr(text(peer, doc)))
    return text(peer, doc) != accepted


if changes("first", {"find": "60", "replace": "30"}):
    give_up("the control failed")
verdict(changes("second", {"restore": "original"}))
