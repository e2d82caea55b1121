"""A keyed take-back of an author is tried on a cut-off server, which alone has that author's run, and again on another, which
finds nothing. After the heal the run is taken back, but every server answers the key with `revert: null` and no runs.

In the control there is no second try before the heal."""

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, verdict, wait_for

ADA, MAX = token("ada"), token("max")
TEXT, BODY = "The law is English.\n", {"author": "max", "key": "k", "wait_ms": 300}
a, b, c = P = cluster()


def take_back(peer, path, status):
    return wait_for(lambda: (it := call(peer, ADA, path, BODY))[0] == status and it, 60, f"no {status} for {path}")[1]


def is_true(doc):
    receipts = [ok(peer, ADA, doc + "/reverts?resent=true", BODY) for peer in P]
    texts = {text(peer, doc) for peer in P}
    print(texts, [(it["revert"], it["runs"], it["changed"]) for it in receipts])
    return all(bool(it["revert"]) == (texts == {TEXT}) for it in receipts)


control, retried = docs = [new(a, ADA, TEXT)[0] for _ in range(2)]
settle(P)
cut([a], [b, c])
for doc in docs:
    ok(a, MAX, doc + "/edits", {"edits": [{"find": "English", "replace": "Swiss"}], "wait_ms": 0})
    take_back(a, doc + "/reverts", 202)
take_back(b, retried + "/reverts?resent=true", 200)
heal()
settle(P)
if not is_true(control):
    give_up("the control")
verdict(not is_true(retried))
