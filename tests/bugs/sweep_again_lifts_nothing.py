"""A sweep that is undone and made again says `complete`, and leaves its author's revert, undo or settlement standing.

No fault. The first sweep is the control.
"""

from _cluster import cluster, text
from _peers import confirmed, give_up, new, ok, token, verdict

P = cluster(3, relayed=False)[0]
ADA, BEN = token("ada"), token("ben")


def run(tok, find, replace):
    name = ok(P, tok, doc + "/runs", {"label": replace})["run"]
    ok(P, tok, doc + "/edits", {"run": name, "edits": [{"find": find, "replace": replace}]})
    ok(P, tok, f"{doc}/runs/{name}/close", {})
    return name


def revert(eve):
    ok(P, eve, doc + "/reverts", {"run": run(ADA, "30", "45")})


def undo(eve):
    bens = ok(P, BEN, doc + "/reverts", {"run": run(ADA, "30", "45")})["revert"]
    ok(P, eve, f"{doc}/reverts/{bens}/undo", {})


def settlement(eve):
    bens = run(BEN, "30 days", "60 weeks net only")
    run(ADA, "net", "gross")
    place = ok(P, BEN, doc + "/reverts", {"run": bens})["spots"][0]["ids"][0]
    confirmed(P, eve, f"{doc}/places/{place}/settle", {"action": "remove", "whole_spot": True})


bad = False
for case in revert, undo, settlement:
    author = "eve-" + case.__name__
    doc, _ = new(P, ADA, "Pay within 30 days.")
    case(token(author))
    hers = text(P, doc)
    first = ok(P, BEN, "/sweeps", {"author": author})
    wanted = text(P, doc)
    ok(P, BEN, f"/sweeps/{first.get('sweep') or first['id']}/undo", {})
    text(P, doc) == hers or give_up("the undo is not exact")
    second = ok(P, BEN, "/sweeps", {"author": author})
    if second["complete"] and (got := text(P, doc)) != wanted:
        bad = True
        print(f"{case.__name__}: complete with {len(second['docs'])} documents, {got!r} for {wanted!r}")

doc, _ = new(P, ADA, "Pay within 30 days.")
eves = ok(P, token("eve"), doc + "/reverts", {"run": run(ADA, "30", "45")})["revert"]
ok(P, token("max"), f"{doc}/reverts/{eves}/undo", {})
for author in "max", "eve":
    ok(P, BEN, "/sweeps", {"author": author})
if (got := text(P, doc)) != "Pay within 45 days.":
    bad = True
    print(f"a revert that the sweep of another author put back: {got!r}")
verdict(bad)
