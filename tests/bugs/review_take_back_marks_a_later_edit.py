"""A checker agent reverts a drafter's run, and a lawyer then edits the restored words. A take-back of the drafter marks that edit as a place to review."""

from _peers import new, ok, token, up, verdict

P = up()[0]
BEN, LEE, BOT = token("ben"), token("lee"), token("drafter", "agent")


def places(checker):
    doc, _ = new(P, BEN, "Pay on the invoice date.\n")
    run = ok(P, BOT, doc + "/runs", {"label": "x"})["run"]
    ok(P, BOT, doc + "/edits", {"run": run, "edits": [{"find": "the invoice date", "replace": "first demand"}]})
    ok(P, BOT, f"{doc}/runs/{run}/close", {})
    ok(P, token("checker", checker, *["--reviewer"] * (checker == "agent")), doc + "/reverts", {"run": run})
    ok(P, LEE, doc + "/edits", {"edits": [{"find": "invoice", "replace": "delivery"}]})
    ok(P, BEN, doc + "/reverts", {"author": "drafter"})
    found = [(it["kind"], it["text"]) for it in ok(P, BEN, doc + "/places")["places"]]
    print(checker, repr(ok(P, BEN, doc)["text"]), found)
    return found


assert not places("person")
verdict(places("agent"))
