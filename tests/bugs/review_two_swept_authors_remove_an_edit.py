"""Two agents each revert a lawyer's run, and each undoes its own revert, so the edit shows. Taking back both agents removes it."""

from _peers import give_up, new, ok, token, up, verdict

P = up()[0]
ADA, BOB = token("ada"), token("bob")


def shows_at_the_end(agents, take_back):
    doc, _ = new(P, ADA, "Pay within 30 days.")
    run = ok(P, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
    tokens = [token(agent, "agent", "--reviewer") for agent in agents]
    reverts = [ok(P, tok, doc + "/reverts", {"run": run})["revert"] for tok in tokens]
    for tok, revert in zip(tokens, reverts, strict=True):
        ok(P, tok, f"{doc}/reverts/{revert}/undo", {})
    texts = [ok(P, ADA, doc)["text"]]
    for agent in agents * 2:
        ok(P, BOB, take_back(doc), {"author": agent})
        texts.append(ok(P, ADA, doc)["text"])
    print(agents, texts)
    return "60" in texts[-1]


by_revert, by_sweep = lambda doc: doc + "/reverts", lambda _: "/sweeps"
shows_at_the_end(["one"], by_revert) or give_up("the control fails")
verdict(not all([shows_at_the_end(["bot", "bot2"], by_revert), shows_at_the_end(["bot3", "bot4"], by_sweep)]))
