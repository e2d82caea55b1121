"""A keyed revert of an author goes to a cut-off peer that lacks the author's run, and to another that takes the run back.
After the heal, that revert cannot be undone: 404.
"""

from _known import cluster, cut, give_up, heal, need, settle, text
from _peers import call, new, ok, token, verdict

P, BOB, BOT = cluster(3), token("bob"), token("bot", "agent")
docs = [new(P[0], BOB, "Pay in 30 days.")[0] for _ in range(2)]
need(lambda: all(text(P[2], doc) for doc in docs), 60, "the documents did not spread")
cut([P[2]], P[:2])
reverts = []
for doc, order in zip(docs, [(P[2], P[0]), (P[0], P[2])], strict=True):
    ok(P[0], BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    request = {"author": "bot", "key": "k", "wait_ms": 1000}
    for peer in order:
        reply = need(
            lambda: (it := call(peer, BOB, doc + "/reverts", request))[0] in (200, 202) and it[1], 60, "no revert"
        )
        if bool(reply.get("revert")) != (peer is P[0]):
            give_up(f"{peer.name} answered {reply}")
        reverts += [reply["revert"]] if peer is P[0] else []
heal()
settle(P, 120)
wrong = False
for doc, revert in zip(docs, reverts, strict=True):
    need(lambda: len({call(p, BOB, doc)[1].get("version") for p in P}) == 1, 60, "the versions differ")
    again = call(P[2], BOB, doc + "/reverts", request)[1].get("revert")
    status, reply = call(P[0], BOB, f"{doc}/reverts/{revert}/undo", {})
    print(again == revert, status, reply.get("error"), text(P[0], doc))
    wrong |= again != revert or "60" not in text(P[0], doc)
verdict(wrong)
