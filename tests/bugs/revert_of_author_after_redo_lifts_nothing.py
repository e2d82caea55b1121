"""A revert of an author is undone, redone and undone. Taking that author back again then lifts nothing."""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

P = cluster(3, relayed=False)[0]
ADA, MAX, BOT = token("ada"), token("max"), token("bot", "agent")
for undos in 1, 3:
    doc, _ = new(P, ADA, "Pay in 30 days.")
    run = ok(P, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
    ok(P, MAX, doc + "/reverts", {"run": run})
    step = ok(P, ADA, doc + "/reverts", {"author": "max"})
    for _ in range(undos):
        step = ok(P, ADA, f"{doc}/reverts/{step['revert']}/undo", {})
    again = ok(P, ADA, doc + "/reverts", {"author": "max"})
    print(undos, "undos:", again["revert"], again.get("lifts"), repr(text(P, doc)))
    if "60" not in text(P, doc):
        verdict(undos > 1 or give_up("the control fails"))
verdict(False)
