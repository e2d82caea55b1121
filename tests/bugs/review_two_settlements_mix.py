"""On one peer, in turn: a place is settled with `keep`, that is undone, it is settled with `restore`, and the undo of the `keep` is undone.
Both settlements then stand. One text reads "3060 days". Another has the words of the run without the correction, and no mark.

CONTROL=1: the `restore` is undone before the `keep` is put back.
"""

import os

from _peers import confirmed, new, ok, token, up, verdict

P = up()[0]
BOT, BOB, CY = token("bot", "agent"), token("bob"), token("cy")
CONTROL = os.environ.get("CONTROL")


def write(tok, doc, *pairs, close=True):
    run = ok(P, tok, doc + "/runs", {"label": "x"})["run"]
    for find, replace in pairs:
        ok(P, tok, doc + "/edits", {"run": run, "edits": [{"find": find, "replace": replace}]})
    close and ok(P, tok, f"{doc}/runs/{run}/close", {})
    return run


def undo(doc, step):
    return ok(P, BOB, f"{doc}/reverts/{step}/undo", {})["revert"]


def settle(doc, action):
    place = ok(P, BOB, doc + "/places")["spots"][0]["ids"][0]
    step = confirmed(P, BOB, f"{doc}/places/{place}/settle", {"action": action, "whole_spot": True})["revert"]
    return step, ok(P, BOB, doc)["text"]


def is_mixed(text, *runs):
    doc, _ = new(P, BOB, text)
    for tok, *pairs in runs:
        write(tok, doc, *pairs)
    ok(P, BOB, doc + "/reverts", {"author": "bot"})
    keep, kept = settle(doc, "keep")
    undone = undo(doc, keep)
    restore, restored = settle(doc, "restore")
    CONTROL and undo(doc, restore)
    undo(doc, undone)
    text = ok(P, BOB, doc)["text"]
    print(f"keep: {kept!r}, restore: {restored!r}, now: {text!r}, spots:", len(ok(P, BOB, doc + "/places")["spots"]))
    return text not in (kept, restored)


number = is_mixed(
    "The fee is 100 or 30 days.", (BOT, ("100", "200")), (CY, ("200", "300"), ("30", "45")), (BOT, ("45", "60"))
)
word = is_mixed(
    "Interest runs from the invoice date onwards.",
    (BOT, ("the invoice date", "receipt of a correct bill")),
    (CY, ("correct", "valid")),
)
verdict(number or word)
