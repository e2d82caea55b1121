"""A take-back keeps away a run that someone had reverted, once they are taken back too. It must do no more than that."""

from _peers import call, confirmed, new, ok, token, up, verdict

P = up()[0]
ADA, LEE = token("ada"), token("lee")
OLD, DRAFT, CORRECTED = "Pay on the invoice date.\n", "Pay on first demand.\n", "Pay on written demand.\n"


def story(name, **choices):
    """A drafter's run is reverted by a checker. The drafter is swept as previewed, and the checker is taken back."""
    drafter, checker = f"drafter-{name}", f"checker-{name}"
    doc, _ = new(P, ADA, OLD)
    edits = [{"find": "the invoice date", "replace": "first demand"}]
    run = ok(P, token(drafter, "agent"), doc + "/edits", {"edits": edits})["run"]
    if choices:
        ok(P, LEE, doc + "/edits", {"edits": [{"find": "first", "replace": "written"}]})
    revert = confirmed(P, token(checker), doc + "/reverts", {"run": run, **choices})["revert"]
    preview = ok(P, ADA, "/sweeps", {"author": drafter, "dry_run": True})
    sweep = ok(P, ADA, "/sweeps", {"author": drafter, "previewed": preview["preview"]})
    assert (preview["docs"], sweep["docs"], sweep["complete"]) == ([], [], True)
    assert [it["revert"] for it in ok(P, ADA, doc + "/reverts")["reverts"] if it["runs"]] == [revert]
    second = ok(P, ADA, doc + "/reverts", {"author": checker})["revert"]
    return doc, run, revert, "/sweeps/" + sweep["sweep"], f"{doc}/reverts/{second}"


def text(doc):
    return ok(P, ADA, doc)["text"]


def is_held_and_undone_in_any_order():
    doc, run, revert, sweep, second = story("plain")
    holders = [it["author"] for it in ok(P, ADA, f"{doc}/runs/{run}")["reverted_by"]]
    refusal = call(P, token("another", "agent"), f"{doc}/reverts/{revert}/undo", {})[0]
    seen = [text(doc), holders, refusal, ok(P, ADA, sweep)["docs"][0]["runs"]]
    seen += [[(it["state"], it["runs"]) for it in ok(P, ADA, sweep + "/undo", {})["docs"]], text(doc)]
    ok(P, ADA, second + "/undo", {})
    print(seen, repr(text(doc)))
    return seen == [OLD, ["ada"], 403, [run], [("restored", [run])], DRAFT] and text(doc) == OLD


def is_a_correction_back_that_the_checker_deleted():
    doc, *_ = story("original", contested="original")
    print(repr(text(doc)))
    return text(doc) == CORRECTED


verdict(not all([is_held_and_undone_in_any_order(), is_a_correction_back_that_the_checker_deleted()]))
