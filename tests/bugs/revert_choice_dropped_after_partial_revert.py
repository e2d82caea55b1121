"""Ada previews `original`. Ben takes back one edit of the run. Ada's choice then has no effect, and her reply does not say so."""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

P = cluster(3, relayed=False)[0]
ADA, BEN, LEE, BOT = token("ada"), token("ben"), token("lee"), token("bot", "agent")
bad = False
for meanwhile in "nothing", "run", "span", "passage":
    doc, _ = new(P, ADA, "1. The cap is $250,000 in total.\n\n2. Notices go by post.\n")
    edit = ok(P, BOT, doc + "/edits", {"edits": [{"find": "$250,000", "replace": "$900"}]})
    ok(P, BOT, doc + "/edits", {"edits": [{"find": "post", "replace": "fax"}]})
    ok(P, LEE, doc + "/edits", {"edits": [{"find": "$900", "replace": "$5,000"}]})
    request = {"run": edit["run"], "contested": "original"}
    preview = ok(P, ADA, doc + "/reverts", {**request, "dry_run": True})
    other = {
        "run": {"run": edit["run"]},
        "span": {"first": edit["change"], "last": edit["change"]},
        "passage": {"run": edit["run"], "passages": [preview["contested"][0]["id"]]},
    }.get(meanwhile)
    other and ok(P, BEN, doc + "/reverts", other)
    reply = ok(P, ADA, doc + "/reverts", {**request, "previewed": preview["version"]})
    told = {name: reply.get(name) for name in ("changed", "moved")} | {"outvoted": len(reply.get("outvoted", []))}
    print(meanwhile, told, len(reply["spots"]), "spots", repr(text(P, doc)))
    if "$250,000" not in text(P, doc) and not told["moved"] and not told["outvoted"]:
        bad = bool(other) or give_up("the control fails")
verdict(bad)
