"""A keyed revert is tried on a cut-off server, and its retry is saved on another. The clean text gets a name, and the cut heals.
A later restore of that version brings the reverted run back, although the version does not have it.

In the control the cut-off server gets no try.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, until, verdict

ADA, BOT, KIM = token("ada"), token("bot", "agent"), token("kim")
CLEAN = "Pay in 30 days.\nThe law is English.\n"
a, b, c = P = cluster()
control, retried = docs = [new(a, ADA, CLEAN)[0] for _ in range(2)]
runs = [ok(a, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "900"}]})["run"] for doc in docs]
for doc, run in zip(docs, runs, strict=True):
    ok(a, BOT, f"{doc}/runs/{run}/close", {})
settle(P)
cut([a], [b, c])
until(lambda: call(a, "", "/health")[1].get("reason") == "cut_off", 15)
call(a, ADA, retried + "/reverts", {"run": runs[1], "key": "k", "wait_ms": 300})
for doc, run in zip(docs, runs, strict=True):
    ok(b, ADA, doc + "/reverts?resent=true", {"run": run, "key": "k"})
    ok(b, ADA, doc + "/versions", {"name": "agreed"})
heal()
settle(P)
for doc in docs:
    ok(b, KIM, doc + "/edits", {"edits": [{"find": "English", "replace": "Swiss"}]})
    reply = ok(b, KIM, doc + "/edits", {"base": ok(b, KIM, doc)["version"], "edits": [{"restore": "name:agreed"}]})
    print("restore:", {name: reply.get(name) for name in ("saved", "adjusted", "changed")})
settle(P)


def is_wrong(doc):
    print(repr(text(b, doc + "?at=name:agreed")), "was restored as", {text(peer, doc) for peer in P})
    return any(text(peer, doc) != CLEAN for peer in P)


until(lambda: text(b, retried) != CLEAN, 3)
if is_wrong(control):
    give_up("the control")
verdict(is_wrong(retried))
