"""A keyed quote gets 202 on a server that is cut off. On the healthy side a lawyer has meanwhile rewritten that sentence elsewhere, so the
retry changes the new sentence, and is saved. At the heal the SAVED copy can be the one that is withdrawn. CONTROL=1 sends no first copy.
"""

import os
import time

from _cluster import cluster, cut, heal, settle, text
from _peers import new, ok, strand, token, verdict

P = cluster(3)
ada, bot = token("ada"), token("bot", "agent")
docs = [
    new(P[1], ada, "1. Fees are due monthly. The buyer pays within 30 days.\n\n2. Notices are in writing.\n")[0]
    for _ in range(12)
]
runs = [ok(P[1], bot, doc + "/runs", {"label": "Longer terms"})["run"] for doc in docs]
settle(P)
for doc in docs:
    ok(P[0], ada, doc)
cut(P[:1], P[1:])
time.sleep(3)
for doc, run in zip(docs, runs, strict=True):
    edit = {"key": "k", "run": run, "edits": [{"find": "30 days", "replace": "60 days"}]}
    if not os.environ.get("CONTROL"):
        strand(P[0], bot, doc + "/edits", {**edit, "wait_ms": 0})
    gone = {"find": " The buyer pays within 30 days.", "replace": ""}
    ok(
        P[1],
        ada,
        doc + "/edits",
        {"edits": [gone, {"find": "writing.", "replace": "writing. Invoices fall due after 30 days."}]},
    )
    assert ok(P[1], bot, doc + "/edits", edit)["saved"]
saved = text(P[1], docs[0])
heal()
time.sleep(3)
settle(P)
wrong = [doc for doc in docs if "after 60 days" not in text(P[1], doc)]
print("as saved:", repr(saved), f"\nthe saved edit is gone from {len(wrong)} of {len(docs)}")
for doc in wrong[:1]:
    print(repr(text(P[1], doc)), "marks:", ok(P[1], ada, doc + "/places")["spots"])
verdict(wrong)
