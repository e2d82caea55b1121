"""A plain agent can lift a person's revert, by undoing and redoing a revert of its own work that had lifted one of its
reverts.
"""

from _peers import call, new, ok, token, up, verdict
from _probes import text

p = up()[0]
ada, agent, other = token("ada"), token("drafter", "agent"), token("second", "agent")
doc, _ = new(p, ada, "Liability is capped. Pay within 30 days.")
run = ok(p, other, doc + "/edits", {"edits": [{"find": "capped", "replace": "unlimited"}]})["run"]
ok(p, token("drafter", "agent", "--reviewer"), doc + "/reverts", {"run": run})
ok(p, agent, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
own = ok(p, agent, doc + "/reverts", {"author": "drafter"})["revert"]  # this also lifts its revert of the other agent
adas = ok(p, ada, doc + "/reverts", {"run": run, "reason": "Never agreed"})["revert"]
print("after Ada's revert:", text(p, ada, doc))
print("the agent undoes it directly:", call(p, agent, f"{doc}/reverts/{adas}/undo", {})[0])
for _ in range(2):
    status, reply = call(p, agent, f"{doc}/reverts/{own}/undo", {})
    own = reply.get("revert", own)
    print("the agent undoes its own last step:", status, "->", text(p, ada, doc))
report = ok(p, ada, f"{doc}/reverts/{adas}")
print("Ada's revert is", report["state"], "by", (report["undone_by"] or {}).get("author"))
verdict("capped" not in text(p, ada, doc))
