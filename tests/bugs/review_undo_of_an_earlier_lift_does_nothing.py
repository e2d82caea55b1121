"""The undo of an author's take-back leaves their revert lifted, if the same revert was since made and lifted again."""

from _peers import give_up, new, ok, token, up, verdict

P = up()[0]
ADA, BOB = token("ada"), token("bob")


def is_put_back(agents):
    doc, _ = new(P, ADA, "Pay within 30 days.")
    run = ok(P, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
    lifts = []
    for agent in agents:
        ok(P, token(agent, "agent", "--reviewer"), doc + "/reverts", {"run": run})
        lifts.append(ok(P, BOB, doc + "/reverts", {"author": agent})["revert"])
    ok(P, BOB, f"{doc}/reverts/{lifts[0]}/undo", {})
    print(agents, repr(ok(P, ADA, doc)["text"]))
    return "30" in ok(P, ADA, doc)["text"]


is_put_back(["bot"]) or give_up("the control fails")
verdict(not is_put_back(["bot", "bot2"]))
