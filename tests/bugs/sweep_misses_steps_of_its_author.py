"""A `complete` sweep leaves some of its author's reverts and settlements standing, or lifts another reviewer's revert.

No fault. Each case has a control, which leaves out one step and must pass.
"""

from _cluster import cluster, text
from _peers import confirmed, give_up, new, ok, token, verdict

P = cluster(3, relayed=False)[0]
ADA, BEN = token("ada"), token("ben")
TEXT = "Pay within 30 days.\nThe cap is low.\nLaw of England.\n"


def run(tok, find, replace):
    name = ok(P, tok, doc + "/runs", {"label": replace})["run"]
    ok(P, tok, doc + "/edits", {"run": name, "edits": [{"find": find, "replace": replace}]})
    ok(P, tok, f"{doc}/runs/{name}/close", {})
    return name


def revert(tok, **selection):
    return ok(P, tok, doc + "/reverts", selection)["revert"]


def undo(tok, name):
    return ok(P, tok, f"{doc}/reverts/{name}/undo", {})["revert"]


def one_of_many(eve, trigger):
    """Eve takes back all of Ada's runs. Ben takes back one of them too."""
    first, *_ = run(ADA, "30", "45"), run(ADA, "low", "high"), run(ADA, "England", "Wales")
    revert(eve, author="ada")
    if trigger:
        revert(BEN, run=first)
    return f"Pay within {30 if trigger else 45} days.\nThe cap is high.\nLaw of Wales.\n"


def settlement(eve, trigger):
    """Eve deletes Ada's stranded word by settling its place. In the control she does so by an edit."""
    bens = run(BEN, "30 days", "60 weeks net only")
    run(ADA, "net", "gross")
    revert(BEN, run=bens)
    before = text(P, doc)
    if trigger:
        place = ok(P, eve, doc + "/places")["spots"][0]["ids"][0]
        confirmed(P, eve, f"{doc}/places/{place}/settle", {"action": "remove", "whole_spot": True})
    else:
        run(eve, "gross", "")
    return before


def toggled(eve, trigger):
    """Eve undoes Ben's revert, and then reverts the run again herself. The sweep brings back what Ben took."""
    adas = run(ADA, "30", "45")
    undo(eve, revert(BEN, run=adas))
    if trigger:
        revert(eve, run=adas)
    return TEXT


def toggled_twice(eve, trigger):
    """The same, and she undoes her own revert. Her undo of Ben's revert survives the sweep."""
    adas = run(ADA, "30", "45")
    undo(eve, revert(BEN, run=adas))
    if trigger:
        undo(eve, revert(eve, run=adas))
    return TEXT


bad = False
for case in one_of_many, settlement, toggled, toggled_twice:
    for trigger in False, True:
        author = f"{case.__name__}{trigger:d}"
        doc, _ = new(P, ADA, TEXT)
        wanted = case(token(author), trigger)
        sweep = ok(P, BEN, "/sweeps", {"author": author})
        if sweep["complete"] and (got := text(P, doc)) != wanted:
            bad = trigger or give_up(f"the control of {case.__name__} gives {got!r}")
            print(f"{case.__name__}: complete, with {got!r} for {wanted!r}")
verdict(bad)
