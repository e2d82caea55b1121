"""Lee reverts Kim's run, Kim undoes that, and Lee accepts the run. A take-back or sweep with `spare_accepted` then removes it.

In the control Lee makes the undo.
"""

from _cluster import cluster, settle, text
from _peers import give_up, new, ok, token, verdict

LEE = token("lee")
a, *_ = P = cluster()


def is_lost(name, own_undo, is_sweep):
    kim, doc = token(name), new(a, LEE, "Pay in 30 days.")[0]
    run = ok(a, kim, doc + "/edits", {"edits": [{"find": "30", "replace": "45"}]})["run"]
    ok(a, kim, f"{doc}/runs/{run}/close", {})
    revert = ok(a, LEE, doc + "/reverts", {"run": run})["revert"]
    ok(a, kim if own_undo else LEE, f"{doc}/reverts/{revert}/undo", {})
    review = ok(a, LEE, f"{doc}/runs/{run}/accept", {"previewed": ok(a, LEE, doc)["version"]})["review"]
    if review != "accepted":
        give_up("the acceptance")
    settle(P)
    reply = ok(a, LEE, "/sweeps" if is_sweep else doc + "/reverts", {"author": name, "spare_accepted": True})
    print(name, "runs taken:", (reply.get("docs") or [reply])[0].get("runs"), repr(text(a, doc)))
    return text(a, doc) != "Pay in 45 days."


def loses_anothers_run():
    """Her undo holds up Bob's accepted run. Her revert of his other run must still be cancelled, once."""
    kim, bob, doc = token("kim"), token("bob"), new(a, LEE, "Pay in 30 days.\n\nOhio law applies.")[0]
    runs = []
    for find, replace in ("30", "45"), ("Ohio", "Utah"):
        runs.append(ok(a, bob, doc + "/edits", {"edits": [{"find": find, "replace": replace}]})["run"])
        ok(a, bob, f"{doc}/runs/{runs[-1]}/close", {})
    ok(a, kim, f"{doc}/reverts/{ok(a, LEE, doc + '/reverts', {'run': runs[0]})['revert']}/undo", {})
    ok(a, kim, doc + "/reverts", {"run": runs[1]})
    ok(a, LEE, f"{doc}/runs/{runs[0]}/accept", {"previewed": ok(a, LEE, doc)["version"]})
    return not is_swept_to("kim", doc, "Pay in 45 days.\n\nUtah law applies.")


def loses_what_she_kept():
    """Her settlement `keep` holds up the accepted words."""
    eve, doc = token("eve"), new(a, LEE, "Pay within 30 days of the invoice date.")[0]
    edit = {"find": "the invoice date", "replace": "receipt of a proper invoice"}
    run = ok(a, eve, doc + "/edits", {"edits": [edit]})["run"]
    ok(a, eve, f"{doc}/runs/{run}/close", {})
    ok(a, LEE, doc + "/edits", {"edits": [{"find": "proper", "replace": "valid"}]})
    ok(a, LEE, doc + "/reverts", {"run": run})
    place = ok(a, LEE, doc + "/places")["spots"][0]["ids"][0]
    ok(a, eve, f"{doc}/places/{place}/settle", {"action": "keep", "whole_spot": True})
    ok(a, LEE, f"{doc}/runs/{run}/accept", {"previewed": ok(a, LEE, doc)["version"]})
    return not is_swept_to("eve", doc, "Pay within 30 days of receipt of a valid invoice.")


def is_swept_to(author, doc, right):
    sweep = "/sweeps/" + ok(a, LEE, "/sweeps", {"author": author, "spare_accepted": True})["sweep"]
    first, is_complete = text(a, doc), ok(a, LEE, sweep)["complete"]
    ok(a, LEE, sweep + "/resume", {})
    print(author, is_complete, repr(first), repr(text(a, doc)))
    return is_complete and first == text(a, doc) == right


if is_lost("control1", False, False) or is_lost("control2", False, True):
    give_up("the control")
verdict(is_lost("revert", True, False) | is_lost("sweep", True, True) | loses_anothers_run() | loses_what_she_kept())
