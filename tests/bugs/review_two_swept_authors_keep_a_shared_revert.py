"""Two agents each take back the same run of a lawyer. Both are taken back as authors, and the lawyer's edit stays away."""

from _peers import give_up, new, ok, token, up, verdict

P = up()[0]
ADA, BOB = token("ada"), token("bob")


def is_restored(agents):
    doc, _ = new(P, ADA, "Pay within 30 days.")
    run = ok(P, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
    for agent in agents:
        ok(P, token(agent, "agent", "--reviewer"), doc + "/reverts", {"run": run})
    for agent in agents:
        ok(P, BOB, doc + "/reverts", {"author": agent})
    print(agents, repr(ok(P, ADA, doc)["text"]))
    return "60" in ok(P, ADA, doc)["text"]


is_restored(["bot"]) or give_up("the control fails")
verdict(not is_restored(["bot", "bot2"]))
