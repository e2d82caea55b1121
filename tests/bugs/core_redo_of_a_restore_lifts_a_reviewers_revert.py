"""A reviewer takes back a restore. Its author's Ctrl-Z and redo put it in force again, even if that is a plain agent.

In the control the same text is written by an edit, and stays taken back.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, until, verdict

BOT, KIM, LEE = token("bot", "agent"), token("kim"), token("lee")
a, b, c = P = cluster()


def is_lifted(who, name, how, edit):
    doc = new(a, LEE, "Pay in 30 days.")[0]
    run = ok(a, who, doc + "/edits", {"edits": [{"find": "30", "replace": "45"}]})["run"]
    ok(a, who, f"{doc}/runs/{run}/close", {})
    run = ok(a, who, doc + "/runs", {})
    made = ok(a, who, doc + "/edits", {"run": run["run"], "base": run["version"], "edits": [edit]})
    if how == "undo":
        ok(a, LEE, f"{doc}/reverts/{made['revert']}/undo", {})
    else:
        ok(a, LEE, doc + "/reverts", {"run": run["run"]})
    decided = text(a, doc)
    span = {"first": made["change"], "last": made["change"]}
    said = [call(a, who, doc + "/edits/undo", span | {"redo": redo})[0] for redo in (False, True)]
    print(name, edit, "after lee's", how, repr(decided), "Ctrl-Z and redo:", said, repr(text(a, doc)))
    return text(a, doc) != decided


def is_lifted_in_a_race(has_seen_it):
    doc = new(a, LEE, "Pay in 30 days.")[0]
    ok(a, LEE, doc + "/edits", {"edits": [{"find": "30", "replace": "45"}]})
    run = ok(a, KIM, doc + "/runs", {})
    request = {"run": run["run"], "base": run["version"], "edits": [{"restore": "original"}], "wait_ms": 0}
    made = has_seen_it and ok(a, KIM, doc + "/edits", request)
    settle(P)
    cut([a], [b, c])
    made = made or ok(a, KIM, doc + "/edits?stale=true", request)
    ok(b, LEE, doc + "/reverts?stale=true", {"run": run["run"], "include_unseen": True})
    for redo, days in [(False, 45), (True, 30)] * 2:
        toggle = {"first": made["change"], "last": made["change"], "redo": redo, "wait_ms": 0}
        ok(a, KIM, doc + "/edits/undo?stale=true", toggle)
        text(a, doc) == f"Pay in {days} days." or give_up("Ctrl-Z or redo did nothing")
    heal()
    settle(P)
    return not until(lambda: all(text(peer, doc) == "Pay in 45 days." for peer in P), 10)


if is_lifted(BOT, "agent", "revert", {"find": "45", "replace": "30"}):
    give_up("the control")
cases = [(BOT, "agent", "revert"), (KIM, "person", "revert"), (KIM, "person", "undo")]
verdict(
    sum(is_lifted(*case, {"restore": "original"}) for case in cases)
    + is_lifted_in_a_race(True)
    + is_lifted_in_a_race(False)
)
