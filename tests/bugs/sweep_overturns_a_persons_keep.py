"""A checker agent reverts a drafter's run, and a lawyer settles the place with `keep`. A sweep of the drafter overturns that, and marks nothing."""

from _peers import new, ok, token, up, verdict

P = up()[0]
BEN, LEE = token("ben"), token("lee")


def is_right(checker):
    bot = token("drafter-" + checker, "agent")
    doc, _ = new(P, BEN, "Pay on the invoice date.\nThe cap is ten pounds.\n")
    runs = []
    for old, words in [("the invoice date", "receipt of a correct invoice"), ("ten", "nine")]:
        runs.append(ok(P, bot, doc + "/runs", {"label": old})["run"])
        ok(P, bot, doc + "/edits", {"run": runs[-1], "edits": [{"find": old, "replace": words}]})
        ok(P, bot, f"{doc}/runs/{runs[-1]}/close", {})
    ok(P, LEE, doc + "/edits", {"edits": [{"find": "correct", "replace": "valid"}]})
    place = ok(
        P, token("checker", checker, *["--reviewer"] * (checker == "agent")), doc + "/reverts", {"run": runs[0]}
    )["spots"][0]["ids"][0]
    ok(P, LEE, f"{doc}/places/{place}/settle", {"action": "keep", "whole_spot": True})
    assert "receipt of a valid invoice" in ok(P, BEN, doc)["text"]
    swept = ok(P, BEN, "/sweeps", {"author": "drafter-" + checker})["docs"][0]
    text = ok(P, BEN, doc)["text"]
    kept = [(it["text"], bool(it.get("settled_by"))) for it in swept["kept"]]
    print(
        checker,
        repr(text),
        "kept",
        kept,
        "spots",
        len(swept["spots"]),
        "places",
        len(ok(P, BEN, doc + "/places")["places"]),
    )
    return "receipt of a valid invoice" in text


assert is_right("person")
verdict(not is_right("agent"))
