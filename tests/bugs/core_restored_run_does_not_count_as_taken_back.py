"""A restore takes back an agent's closed run. The agent's next edit in it is not told who took it back, and a revert of the run
is not `redundant`. That revert then outlasts the restore's undo.

In the control a revert takes the restore's place."""

from _cluster import cluster, text
from _peers import call, give_up, new, ok, token, verdict

ADA, KIM, BOT = token("ada"), token("kim"), token("bot", "agent")
p = cluster(relayed=False)[0]


def is_right(restores):
    doc, first = new(p, ADA, "Pay in 30 days.\n")
    run = ok(p, BOT, doc + "/runs", {})["run"]
    ok(p, BOT, doc + "/edits", {"run": run, "edits": [{"find": "30", "replace": "60"}]})
    ok(p, BOT, f"{doc}/runs/{run}/close", {})
    restore = {"base": ok(p, ADA, doc)["version"], "edits": [{"restore": first}]}
    step = ok(p, ADA, doc + "/edits", restore) if restores else ok(p, ADA, doc + "/reverts", {"run": run})
    error = call(p, BOT, doc + "/edits", {"run": run, "edits": [{"find": "Pay", "replace": "Settle"}]})[1]["error"]
    again = ok(p, KIM, doc + "/reverts", {"run": run})
    ok(p, ADA, f"{doc}/reverts/{step['revert']}/undo", {})
    print(error["code"], "redundant:", again.get("redundant"), repr(text(p, doc)))
    return "reverted_by" in error and again.get("redundant")


if not is_right(False):
    give_up("the control")
verdict(not is_right(True))
