"""`original` writes again a word that has someone's sentence inside it. Chosen on both sides of a partition, it shows twice."""

from _cluster import cluster, cut, heal, settle, text
from _peers import new, ok, token, verdict

a, b, c = peers = cluster(3)
LEE = token("lee")
doc, _ = new(b, LEE, "The Supplier pays all costs.\n")
run = ok(b, token("bot", "agent"), doc + "/edits", {"edits": [{"find": "pays", "replace": "shares"}]})["run"]
for before, old, insert in (
    ("The Suppl", "", "y ends.\nTax is extra.\nA carr"),
    ("", "The Supply ends.\n", ""),
    ("Tax is extra.\n", "A carrier shares all costs.\n", ""),
):
    now = ok(b, LEE, doc)
    edit = {"at": now["text"].index(before + old) + len(before), "delete": len(old), "insert": insert}
    ok(b, LEE, doc + "/edits", {"base": now["version"], "edits": [edit]})
settle(peers, 120)
cut([a], [b, c])
request = {"run": run, "include_unseen": True, "contested": "original", "wait_ms": 0}
for peer, name in ((a, "ada"), (b, "ben")):
    ok(peer, token(name), doc + "/reverts?stale=true", request)
before = text(b, doc)
heal()
settle(peers, 120)
print(repr(before), repr(end := text(b, doc)))
verdict(end != before)
