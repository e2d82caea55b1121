"""A keyed create that one author sends again with a token of another kind, on the other side of a cut, doubles the text."""

from _cluster import cluster, cut, heal, settle, text
from _peers import ok, token, verdict

P = cluster(3)
request = {"title": "Fees", "text": "Pay within 30 days.\n", "key": "import-1", "wait_ms": 1500}
cut(P[:1], P[1:])
first = ok(P[0], token("ada", "person"), "/docs", request)
again = ok(P[1], token("ada", "admin"), "/docs", request)
heal()
settle(P)
texts = {text(p, "/docs/" + again["id"]) for p in P}
print(first["saved"], again["saved"], first["id"] == again["id"], texts)
verdict(texts != {request["text"]})
