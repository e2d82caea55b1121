"""Two authors are swept, and both sweeps are `complete`. The first one's text shows again, because the second had reverted it."""

import time

from _peers import new, ok, token, up, verdict

P = up(3)[0]
ada = token("ada")


def fees(kind):
    """After both sweeps, after the first is resumed, and after it is undone."""
    names = [f"drafter-{kind}", f"checker-{kind}"]
    doc, _ = new(P, ada, "The fee is $100.")
    run = ok(P, token(names[0], "agent"), doc + "/edits", {"edits": [{"find": "$100", "replace": "$900"}]})["run"]
    ok(P, token(names[1], kind, *["--reviewer"] * (kind == "agent")), doc + "/reverts", {"run": run})
    first = ok(P, ada, "/sweeps", {"author": names[0]})["sweep"]
    time.sleep(1)
    ok(P, ada, "/sweeps", {"author": names[1]})
    texts = [ok(P, ada, doc)["text"]]
    for action in "resume", "undo":
        ok(P, ada, f"/sweeps/{first}/{action}", {})
        texts.append(ok(P, ada, doc)["text"])
    print(kind, texts)
    return [text[-4:-1] for text in texts]


by_agent, by_person = fees("agent"), fees("person")
assert by_agent[1:] == by_person[1:] == ["100", "900"], "the resume or the undo is wrong"
verdict(by_agent[0] != "100")
