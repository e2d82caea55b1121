"""After Ada's own `keep`, a dry run of her `original` shows no change. The same request then deletes Lee's words."""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

P = cluster(3, relayed=False)[0]
ADA, BEN, LEE, BOT = token("ada"), token("ben"), token("lee"), token("bot", "agent")
for keeper in BEN, ADA:
    doc, _ = new(P, ADA, "The cap is $250,000 in total.\n")
    run = ok(P, BOT, doc + "/edits", {"edits": [{"find": "$250,000", "replace": "$900"}]})["run"]
    ok(P, LEE, doc + "/edits", {"edits": [{"find": "$900", "replace": "$900 net of tax"}]})
    version = ok(P, ADA, doc + "/reverts", {"run": run, "dry_run": True})["version"]
    ok(P, keeper, doc + "/reverts", {"run": run, "contested": "keep"})
    request, before = {"run": run, "contested": "original", "previewed": version}, text(P, doc)
    hunks = ok(P, ADA, doc + "/reverts", {**request, "dry_run": True})["hunks"]
    ok(P, ADA, doc + "/reverts", request)
    print(len(hunks), "hunks:", repr(before), "->", repr(text(P, doc)))
    if bool(hunks) != (text(P, doc) != before):
        verdict(keeper == ADA or give_up("the control fails"))
verdict(False)
