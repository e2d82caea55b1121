"""After an edit between a preview and its revert, `keep` or `original` does something else than the preview showed.

keep: the agent's words stay, and the reply says that nothing `moved`. original: a sentence of Ada's that the preview
kept is deleted. No fault. Each has a control without the edit.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

P = cluster(3, relayed=False)[0]
ADA, BEN, BOT = token("ada"), token("ben"), token("bot", "agent")


def splice(tok, old, words):
    now = ok(P, tok, doc)
    edit = {"at": now["text"].index(old), "delete": len(old), "insert": words}
    if words.endswith(old):
        edit = {"at": edit["at"], "insert": words[: -len(old)]}
    return ok(P, tok, doc + "/edits", {"base": now["version"], "edits": [edit]})["run"]


def revert(run, choice, meanwhile):
    request = {"run": run, "contested": choice}
    preview = ok(P, ADA, doc + "/reverts", {**request, "dry_run": True})
    if meanwhile:
        splice(BEN, *meanwhile)
    reply = ok(P, ADA, doc + "/reverts", {**request, "previewed": preview["version"]})
    shown = [(hunk["removed"], hunk["inserted"]) for hunk in preview["hunks"]]
    print(
        choice,
        shown,
        "->",
        repr(text(P, doc)),
        "moved:",
        reply.get("moved", False),
        "marks:",
        len(reply.get("spots", [])),
    )
    return reply


def keep(trigger):
    run = splice(BOT, " $250,000", " about $250,000")
    splice(BOT, "days of", "weeks")
    splice(ADA, "The ", "")
    splice(BEN, "$250,000 in total", "nothing whatever")
    reply = revert(run, "keep", trigger and (" delivery", ""))
    return "weeks" in text(P, doc) and not reply.get("moved")


def original(trigger):
    run = splice(BOT, "Notice", "The fee shall apply. Notice")
    splice(ADA, "Notice", "The Seller keeps all records. Notice")
    revert(run, "original", trigger and ("shall apply. The", "stands, and"))
    return "keeps all records" not in text(P, doc)


bad = False
for case in keep, original:
    for trigger in False, True:
        doc, _ = new(P, ADA, "Pay within 30 days of delivery. The cap is $250,000 in total.\n\nNotice takes 14 days.\n")
        if case(trigger):
            bad = trigger or give_up(f"the control of {case.__name__} fails")
verdict(bad)
