"""A keyed edit that two peers took shows twice if a lawyer has meanwhile typed against the copy that is then withdrawn."""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import call, new, ok, token, verdict

a, b, c = peers = cluster(3)
ada, bot = token("ada"), token("bot", "agent")
docs = [new(a, ada, "Pay within thirty days.")[0] for _ in range(12)]
settle(peers)
time.sleep(0.5)
cut([a], [b, c])
for doc in docs:
    body = {"key": "k", "edits": [{"find": "thirty", "replace": "sixty"}]}
    call(a, bot, doc + "/edits", {**body, "wait_ms": 50})  # Not saved there, so it is sent again.
    ok(b, bot, doc + "/edits", body)
    seen = ok(b, ada, doc)
    ok(
        b,
        ada,
        doc + "/edits",
        {"base": seen["version"], "edits": [{"at": seen["text"].index(" days"), "insert": "-five"}]},
    )
heal()
time.sleep(3)
settle(peers)
time.sleep(1)
wrong = [end for doc in docs if (end := text(c, doc)).count("sixty") != 1 or "five" not in end]
print(f"{len(wrong)} of {len(docs)} documents do not hold each edit once: {set(wrong)}")
verdict(wrong)
