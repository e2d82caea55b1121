"""Ada's `exact` for a passage overrides Ben's `keep`, which her preview lacked, and nobody is told."""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

P = cluster(3, relayed=False)[0]
ADA, BEN, LEE, BOT = token("ada"), token("ben"), token("lee"), token("bot", "agent")
for choice in "original", "exact":
    doc, _ = new(P, ADA, "The cap is $250,000 in total.\n")
    run = ok(P, BOT, doc + "/edits", {"edits": [{"find": "$250,000", "replace": "$900"}]})["run"]
    ok(P, LEE, doc + "/edits", {"edits": [{"find": "$900", "replace": "$900 net of tax"}]})
    preview = ok(P, ADA, doc + "/reverts", {"run": run, "dry_run": True})
    ok(P, BEN, doc + "/reverts", {"run": run, "contested": "keep"})
    choices = {preview["contested"][0]["id"]: choice}
    reply = ok(P, ADA, doc + "/reverts", {"run": run, "choices": choices, "previewed": preview["version"]})
    print(choice, len(reply.get("outvoted", [])), "outvoted", repr(text(P, doc)))
    if "$900 net" not in text(P, doc):
        verdict(choice == "exact" or give_up("the control fails"))
verdict(False)
