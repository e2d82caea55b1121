"""A keyed edit without a run that two peers took is withdrawn on one, and a lawyer's saved correction of that copy is
torn from its place.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, verdict

a, b, c = peers = cluster(3)
ada, bot = token("ada"), token("bot", "agent")
docs = [new(a, ada, "Pay within 30 days.")[0] for _ in range(10)]
settle(peers)
time.sleep(0.5)
cut([a], [b, c])
for doc in docs:
    body = {"key": "k", "edits": [{"find": "days", "replace": "days of a valid invoice"}]}
    call(a, bot, doc + "/edits", {**body, "wait_ms": 50})
    ok(b, bot, doc + "/edits", body)  # not saved on the first, so sent again as docs/api.md allows
    seen = ok(b, ada, doc)
    ok(
        b,
        ada,
        doc + "/edits",
        {"base": seen["version"], "edits": [{"at": seen["text"].index("valid"), "delete": 5, "insert": "signed"}]},
    )["saved"] or give_up("not saved")
heal()
time.sleep(3)
settle(peers)
time.sleep(1)
wrong = [end for doc in docs if (end := text(c, doc)) != "Pay within 30 days of a signed invoice."]
print(
    "%d of %d documents no longer read 'Pay within 30 days of a signed invoice.': %s"
    % (len(wrong), len(docs), set(wrong))
)
verdict(wrong)
