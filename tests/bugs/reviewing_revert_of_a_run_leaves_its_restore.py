"""An agent restores a version in its run, which deletes a lawyer's sentence. The run is taken back, and the sentence stays away:
if the restore arrives after the revert, or if the run is named by its `first` and `last`.

In the controls the agent deletes the sentence by a quote.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, until, verdict

ADA, BOT = token("ada"), token("bot", "agent", "--reviewer")
a, b, c = P = cluster()
WANTED = "1. Fees. Pay in 30 days. No set-off.\n\n2. Term. Two years.\n"


def goes_wrong(is_late, edit):
    doc, _ = new(a, ADA, WANTED.replace(" No set-off.", ""))
    ok(a, ADA, doc + "/edits", {"edits": [{"find": "days.", "replace": "days. No set-off."}]})
    run = ok(a, BOT, doc + "/runs", {"label": "Terms"})["run"]
    base = ok(a, ADA, doc)["version"]
    if is_late:
        settle(P)
        cut([a], [b, c])
        ok(b, ADA, doc + "/reverts", {"run": run, "include_unseen": True})
    for step in edit, {"find": "Two", "replace": "Ten"}:
        base = ok(a, BOT, doc + "/edits?alone=true", {"run": run, "base": base, "edits": [step], "wait_ms": 200})[
            "version"
        ]
    ends = ok(a, BOT, f"{doc}/runs/{run}/close", {"wait_ms": 200})
    if not is_late:
        call(a, ADA, doc + "/reverts", {"first": ends["first"], "last": ends["last"]})
    heal()
    settle(P)
    is_right = until(lambda: all(text(peer, doc) == WANTED for peer in P), 2)
    print("late" if is_late else "span", list(edit), {text(peer, doc) for peer in P})
    return not is_right


if any(goes_wrong(is_late, {"find": " No set-off.", "replace": ""}) for is_late in (False, True)):
    give_up("the controls failed")
verdict(sum(goes_wrong(is_late, {"restore": "original"}) for is_late in (False, True)))
