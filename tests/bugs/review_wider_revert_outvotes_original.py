"""On each side of a partition, an edit is taken back with `original`, and then its whole run. After the heal it is `exact`."""

from _cluster import cluster, cut, heal, settle, text
from _peers import confirmed, new, ok, token, verdict

a, b, c = peers = cluster(3)
TEXT, LEE, BOT = "Goods travel by sea to Dover.", token("lee"), token("bot", "agent")
doc, _ = new(b, LEE, TEXT)
run = ok(b, BOT, doc + "/runs", {"label": "x"})["run"]
edit = ok(b, BOT, doc + "/edits", {"run": run, "edits": [{"find": "sea", "replace": "air freight"}]})["change"]
ok(b, LEE, doc + "/edits", {"edits": [{"find": "air freight", "replace": "rail"}]})
settle(peers, 120)
cut([a], [b, c])
for peer, name in ((a, "ada"), (b, "ben")):
    for request in ({"first": edit, "last": edit, "contested": "original"}, {"run": run, "include_unseen": True}):
        confirmed(peer, token(name), doc + "/reverts?stale=true", {**request, "wait_ms": 0})
before = text(b, doc)
heal()
settle(peers, 120)
print(before, end := text(b, doc))
verdict(end != before)
