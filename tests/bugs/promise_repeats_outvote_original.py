"""On each side of a partition, a reviewer takes a run back with `original`, and another repeats that with the same choice.
All four chose `original`, so that is what must stand after the heal.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import confirmed, new, ok, token, verdict

a, b, c = peers = cluster(3)
TEXT, LEE = "Goods travel by sea to Dover.", token("lee")
doc, _ = new(b, LEE, TEXT)
run = ok(b, token("bot", "agent"), doc + "/edits", {"edits": [{"find": "sea", "replace": "air freight"}]})["run"]
ok(b, LEE, doc + "/edits", {"edits": [{"find": "air freight", "replace": "rail"}]})
settle(peers, 120)
cut([a], [b, c])
request = {"run": run, "include_unseen": True, "contested": "original", "wait_ms": 0}
for peer, name in ((a, "ada"), (a, "ben"), (b, "cyd"), (b, "dee")):
    confirmed(peer, token(name), doc + "/reverts?stale=true", request)
heal()
settle(peers, 120)
print(end := text(b, doc))
verdict(end != TEXT)
