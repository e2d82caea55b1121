"""One agent reverts a lawyer's run and undoes that, and another undoes the undo. With both taken back, the edit is gone."""

from _peers import new, ok, token, up, verdict

P = up()[0]
ADA, BOB, BOT, BOT2 = (
    token("ada"),
    token("bob"),
    token("bot", "agent", "--reviewer"),
    token("bot2", "agent", "--reviewer"),
)
doc, _ = new(P, ADA, "Pay within 30 days.")
run = ok(P, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
step = ok(P, BOT, doc + "/reverts", {"run": run})["revert"]
for who in BOT, BOT2:
    step = ok(P, who, f"{doc}/reverts/{step}/undo", {})["revert"]
for agent in "bot2", "bot":
    ok(P, BOB, doc + "/reverts", {"author": agent})
    print(agent, repr(text := ok(P, ADA, doc)["text"]))
verdict("60" not in text)
