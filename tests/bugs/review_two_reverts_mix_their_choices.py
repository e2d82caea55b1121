"""A run is taken back with one choice, that is undone, its passage is taken back with the other, and the undo is undone.
Both choices then stand, and the text has some words of each.
"""

from _peers import confirmed, new, ok, token, up, verdict

P = up()[0]
BOT, BOB, CY = token("bot", "agent"), token("bob"), token("cy")
bad = False
for first, second in ("keep", "original"), ("original", "keep"):
    doc, _ = new(P, BOB, "Interest runs from the invoice date onwards.\n\nNotice is by post.")
    edits = [{"find": "the invoice date", "replace": "receipt of a correct bill"}, {"find": "post", "replace": "fax"}]
    run = ok(P, BOT, doc + "/edits", {"edits": edits})["run"]
    ok(P, CY, doc + "/edits", {"edits": [{"find": "correct", "replace": "valid"}]})
    passage = ok(P, BOB, f"{doc}/runs/{run}/passages")["passages"][0]["id"]
    revert = confirmed(P, BOB, doc + "/reverts", {"run": run, "contested": first})["revert"]
    texts = [ok(P, BOB, doc)["text"].splitlines()[0]]
    undo = ok(P, BOB, f"{doc}/reverts/{revert}/undo", {})["revert"]
    confirmed(P, BOB, doc + "/reverts", {"run": run, "passages": [passage], "contested": second})
    texts.append(ok(P, BOB, doc)["text"].splitlines()[0])
    ok(P, BOB, f"{doc}/reverts/{undo}/undo", {})
    now = ok(P, BOB, doc)["text"].splitlines()[0]
    print(first, "then", second, texts, repr(now))
    bad |= now not in texts
verdict(bad)
