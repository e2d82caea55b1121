"""A checker agent reverts one of a drafter's runs. Both are swept, and both sweeps are undone. The first undo fails for good."""

from _peers import call, new, ok, token, up, verdict

P = up()[0]
BEN = token("ben")


def is_right(name, checks):
    drafter, checker = f"drafter-{name}", f"checker-{name}"
    doc, _ = new(P, BEN, "Pay in 30 days.")
    run = ok(P, token(drafter, "agent"), doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
    if checks:
        ok(P, token(checker, "agent", "--reviewer"), doc + "/reverts", {"run": run})
    ok(P, token(drafter, "agent"), doc + "/edits", {"edits": [{"find": "days", "replace": "weeks"}]})
    before = ok(P, BEN, doc)["text"]
    first, second = ("/sweeps/" + ok(P, BEN, "/sweeps", {"author": it})["sweep"] for it in (drafter, checker))
    ok(P, BEN, second + "/undo", {})
    replies = [call(P, BEN, first + "/undo", {}), call(P, BEN, first + "/undo", {}), call(P, BEN, first)]
    print(
        name, ok(P, BEN, doc)["text"] == before, [(s, it["complete"], it["docs"][0].get("error")) for s, it in replies]
    )
    return all(it["complete"] for _, it in replies)


assert is_right("control", False)
verdict(not is_right("checked", True))
