"""A sweep, or its undo, says `complete` and leaves out a document that was shared with its caller, if the replica that
gets the step has yet to hear of that share.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import call, new, ok, token
from _user import Cases

P, cases = cluster(4), Cases()
ada, bob = token("ada"), token("bob")


def trial(agent, undoes):
    doc, _ = new(P[1], ada, "Pay in 30 days.", authors=["ada", agent])
    ok(P[1], token(agent, "agent"), doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    names = [it["peer"] for it in ok(P[1], ada, doc)["replicas"]]
    behind, *others = [p for p in P if p.name in names]
    settle(P)
    request = ("/sweeps", {"author": agent, "key": agent})
    if undoes:
        request = (f"/sweeps/{ok(behind, ada, *request)['sweep']}/undo", {})
    settle(P)
    cut([behind], others)
    time.sleep(3)
    ok(others[0], ada, doc + "/share", {"authors": ["ada", "bob", agent]})
    time.sleep(3)
    reply = call(behind, bob, *request)[1]
    wanted = "60" if undoes else "30"
    is_true = not reply.get("complete") or wanted in text(others[0], doc, bob)
    cases.check(f"{request[0][:8]} says what it left", reply, is_true)
    heal()
    settle(P)
    reply = ok(behind, bob, *request)
    settle(P)
    cases.check("a repeat does the rest", reply, wanted in text(others[0], doc, bob))


trial("bot", False)
trial("bot2", True)
cases.end()
