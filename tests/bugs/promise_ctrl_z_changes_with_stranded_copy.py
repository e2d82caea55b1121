"""A keyed edit is stranded on a peer that is cut off, and sent again to another. There its author presses Ctrl-Z of the edit
before it. The text must not change when the first copy arrives.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import new, ok, strand, token, verdict

a, b, c = peers = cluster(3)
LEE, WAIT = token("lee"), {"wait_ms": 60_000}
doc, _ = new(b, token("ada"), "Interest runs from receipt of a correct bill.")
first = ok(b, LEE, doc + "/edits", {"edits": [{"find": "correct", "replace": "valid"}]})["change"]
settle(peers, 120)
cut([a], [b, c])
request = {"edits": [{"find": "valid", "replace": "proper"}], "key": "once"}
strand(a, LEE, doc + "/edits?stale=true", {**request, "wait_ms": 0})
ok(b, LEE, doc + "/edits", {**request, **WAIT})
ok(b, LEE, doc + "/edits/undo", {"first": first, "last": first, **WAIT})
before = text(b, doc)
heal()
settle(peers, 120)
print(f"{before!r}, after the heal {text(b, doc)!r}")
verdict(text(b, doc) != before)
