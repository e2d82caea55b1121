"""An agent restores a version in its run. The run's redline does not show that. A person accepts the whole run, and a sweep with
`spare_accepted` then cancels the restore all the same.

In the control the agent makes the same change by a quote.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

peer, ada = cluster()[0], token("ada")


def is_wrong(name, edit, chosen, decision, wanted):
    bot = token(name, "agent", "--reviewer")
    doc, _ = new(peer, ada, "1. Fees. Pay in 30 days.\n\n2. Term. Two years.\n")
    ok(peer, token("bob"), doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    opened = ok(peer, bot, doc + "/runs", {"label": "Terms"})
    run = opened["run"]
    ok(peer, bot, doc + "/edits", {"run": run, "base": opened["version"], "edits": [edit]})
    ok(peer, bot, doc + "/edits", {"run": run, "edits": [{"find": "Two", "replace": "Ten"}]})
    read = ok(peer, ada, f"{doc}/runs/{run}/passages")
    shown = [(it["original"], it["written"]) for it in read["passages"]]
    named = {"previewed": read["version"]}
    if chosen:
        named["passages"] = [it["id"] for it in read["passages"] if it["written"] == chosen]
    if shown != [("60", "30"), ("Two", "Ten")]:
        print("the redline has", shown)
        return True
    if decision == "revert":
        ok(peer, ada, doc + "/reverts", {"run": run, **named})
    else:
        if ok(peer, ada, f"{doc}/runs/{run}/accept", named)["review"] != ("open" if chosen else "accepted"):
            return True
        ok(peer, ada, "/sweeps", {"author": name, "spare_accepted": True})
    print(decision, chosen, repr(text(peer, doc)))
    return text(peer, doc) != "1. Fees. Pay in {} days.\n\n2. Term. {} years.\n".format(*wanted.split())


CASES = [
    (None, "accept", "30 Ten"),
    ("30", "accept", "30 Two"),
    ("Ten", "accept", "60 Ten"),
    ("30", "revert", "60 Ten"),
]
if any(is_wrong(f"first{n}", {"find": "60", "replace": "30"}, *case) for n, case in enumerate(CASES)):
    give_up("the control failed")
verdict(any(is_wrong(f"second{n}", {"restore": "original"}, *case) for n, case in enumerate(CASES)))
