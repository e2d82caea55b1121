"""A checker's revert with `original` deletes a lawyer's correction, and is undone and redone. The drafter is swept, and then
the checker. The lawyer's correction stays deleted, by a choice of someone who has been taken back.
"""

from _peers import confirmed, new, ok, token, up, verdict

P = up()[0]
ADA, LEE = token("ada"), token("lee")


def is_hidden(name, between, sweeps_drafter=True):
    drafter, checker = "drafter-" + name, "checker-" + name
    doc, _ = new(P, ADA, "Pay within 30 days.\n")
    run = ok(
        P, token(drafter, "agent"), doc + "/edits", {"edits": [{"find": "30 days", "replace": "60 working days"}]}
    )["run"]
    ok(P, LEE, doc + "/edits", {"edits": [{"find": "working", "replace": "business"}]})
    own = token(checker)
    revert = lambda **more: confirmed(P, own, doc + "/reverts", {"run": run, **more})["revert"]
    undo = lambda who, step: ok(P, who, f"{doc}/reverts/{step}/undo", {})["revert"]
    first = revert(contested="original")
    if between == "undo and redo":
        undo(own, undo(own, first))
    if between == "undo and revert again":
        undo(own, first)
        revert(contested="original")
    if between == "a take-back, its undo and revert again":
        undo(ADA, ok(P, ADA, doc + "/reverts", {"author": checker})["revert"])
        revert()
    if sweeps_drafter:
        ok(P, ADA, "/sweeps", {"author": drafter})
    sweep = ok(P, ADA, "/sweeps", {"author": checker})
    again = ok(P, ADA, f"/sweeps/{sweep['sweep']}/resume", {})
    text, places = ok(P, ADA, doc)["text"], ok(P, ADA, doc + "/places")
    print(f"{between}: {text!r}, complete: {again['complete']}, spots: {len(places['spots'])}")
    return "business" not in text


if is_hidden("a", "nothing") or is_hidden("b", "undo and redo", sweeps_drafter=False):
    raise SystemExit(2)
stories = ["undo and redo", "undo and revert again", "a take-back, its undo and revert again"]
verdict(any(is_hidden(str(n), between) for n, between in enumerate(stories)))
