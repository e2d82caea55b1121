"""A checker agent reverts one of a drafter's runs. The drafter takes itself back, and may not undo that."""

from _peers import call, new, ok, token, up, verdict

P = up()[0]
BEN, BOT = token("ben"), token("drafter", "agent")


def is_right(checker):
    doc, _ = new(P, BEN, "Pay in 30 days. Law of England.")
    runs = []
    for old, word in [("30", "60"), ("England", "Wales")]:
        runs.append(ok(P, BOT, doc + "/runs", {"label": old})["run"])
        ok(P, BOT, doc + "/edits", {"run": runs[-1], "edits": [{"find": old, "replace": word}]})
        ok(P, BOT, f"{doc}/runs/{runs[-1]}/close", {})
    ok(P, token("checker", checker, *["--reviewer"] * (checker == "agent")), doc + "/reverts", {"run": runs[0]})
    revert = ok(P, BOT, doc + "/reverts", {"author": "drafter"})["revert"]
    status, reply = call(P, BOT, f"{doc}/reverts/{revert}/undo", {})
    print(checker, status, reply.get("error"), ok(P, BEN, doc)["text"])
    return ok(P, BEN, doc)["text"] == "Pay in 30 days. Law of Wales."


assert is_right("person")
verdict(not is_right("agent"))
