"""Two reviewers revert one run at once and name it differently. An undo and its undo lose the choice that had won.

Ada's `keep` beats Ben's `original`. After Ben's undo and "take back again", the lawyer's figure is deleted.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import confirmed, new, ok, token, verdict, wait_for

P = cluster(4)
ADA, BEN, BOT = token("ada"), token("ben"), token("bot", "agent")
doc, _ = new(P[0], ADA, "Pay within 30 days.\n", replicas=4)
run = ok(P[0], BOT, doc + "/runs", {"label": "terms"})["run"]
ok(P[0], BOT, doc + "/edits", {"run": run, "edits": [{"find": "30 days", "replace": "2 months"}]})
closed = ok(P[0], BOT, f"{doc}/runs/{run}/close", {})
ok(P[0], token("lee"), doc + "/edits", {"edits": [{"find": "2 months", "replace": "3 months"}]})
settle(P)
cut(P[:2], P[2:])
time.sleep(3)
ok(P[0], ADA, doc + "/reverts", {"run": run, "contested": "keep"})
named = {"first": closed["first"], "last": closed["last"]}
bens = confirmed(P[2], BEN, doc + "/reverts", {**named, "contested": "original"})["revert"]
heal()
settle(P)
wait_for(lambda: all("3 months" in text(p, doc) for p in P), 10, "`keep` did not win")
merged = text(P[2], doc)
undo = ok(P[2], BEN, f"{doc}/reverts/{bens}/undo", {})["revert"]
ok(P[2], BEN, f"{doc}/reverts/{undo}/undo", {})
print(repr(merged), "->", repr(text(P[2], doc)))
verdict(text(P[2], doc) != merged)
