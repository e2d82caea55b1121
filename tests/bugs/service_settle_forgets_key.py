"""A keyed `leave` of a place that is settled already stores no key, so its retry settles the place anew after an undo."""

from _peers import new, ok, token, up, verdict

p = up()[0]
ada, ben, agent = token("ada"), token("ben"), token("drafter", "agent")
doc, _ = new(p, ada, "Pay within 30 days.")
run = ok(p, agent, doc + "/edits", {"edits": [{"find": "30 days", "replace": "2 months"}]})["run"]
ok(p, ben, doc + "/edits", {"edits": [{"find": "2", "replace": "3"}]})
ok(p, ada, doc + "/reverts", {"run": run})
marks = lambda: [place["id"] for place in ok(p, ada, doc + "/places")["places"]]
settle = f"{doc}/places/{marks()[0]}/settle"
adas = ok(p, ada, settle, {"action": "leave"})
first = ok(p, ben, settle, {"action": "leave", "key": "k"})
ok(p, ada, f"{doc}/reverts/{adas['revert']}/undo", {})
before = marks()
retry = ok(p, ben, settle, {"action": "leave", "key": "k"})
print(
    "first receipt:",
    first["revert"],
    "; the retry's:",
    retry["revert"],
    "; marks before and after the retry:",
    len(before),
    len(marks()),
)
verdict(retry["revert"] != first["revert"] or marks() != before)
