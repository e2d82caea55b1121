"""A reviewer takes back the passages of a run that is still open. The agent is then swept, and the sweep is undone.
The undo is never complete: it names itself as a new revert to undo, and the run lists it in `reverted_by`.
"""

from _peers import new, ok, token, up, verdict

P = up()[0]
BOT, BOB, CY = token("bot", "agent"), token("bob"), token("cy")
doc, _ = new(P, BOB, "Pay within 30 days.")
run = ok(P, BOT, doc + "/runs", {"label": "x"})["run"]
ok(P, BOT, doc + "/edits", {"run": run, "edits": [{"find": "30", "replace": "60"}]})
passages = [it["id"] for it in ok(P, CY, f"{doc}/runs/{run}/passages")["passages"]]
own = ok(P, CY, doc + "/reverts", {"run": run, "passages": passages})["revert"]
sweep = ok(P, BOB, "/sweeps", {"author": "bot"})["sweep"]
undone = [ok(P, BOB, f"/sweeps/{sweep}/undo", {}) for _ in range(2)][-1]
holders = [it["revert"] for it in ok(P, BOB, f"{doc}/runs/{run}")["reverted_by"]]
print(undone["complete"], [(it["state"], it.get("error")) for it in undone["docs"]])
print("reverted_by", holders, [(it["revert"], it["takes_back"]) for it in ok(P, BOB, doc + "/reverts")["reverts"]])
verdict(not undone["complete"] or holders != [own] or undone["docs"][0]["state"] != "restored")
