"""A task sends the very same request again after a person took its run back, and it is made without a word.

Its second edit changes what its first wrote. Each edit is compared alone, and neither gives the refused result.
With `--control` one edit makes the same change.
"""

import sys

from _cluster import ADA, servers, text
from _peers import call, end, need, new, ok, token

p, BOT, TEXT = servers()[0], token("drafter", "agent"), "The Buyer shall pay within 30 days of the invoice."
steps = [("30 days", "45 days"), ("45 days", "45 (forty-five) days")], [("30 days", "40 days"), ("40 days", "45 days")]
wrong = []
for pairs in [*steps, [("30 days", "six weeks"), ("six weeks", "forty-two working days")]]:
    pairs_sent = [(pairs[0][0], pairs[-1][1])] if "--control" in sys.argv else pairs
    request = {"task": "net-45", "edits": [{"find": find, "replace": replace} for find, replace in pairs_sent]}
    doc = new(p, ADA, TEXT)[0]
    ok(p, ADA, doc + "/reverts", {"run": ok(p, BOT, doc + "/edits", request)["run"], "reason": "30 were agreed"})
    need(text(p, doc) == TEXT, "the revert failed")
    status, reply = call(p, BOT, doc + "/edits", request)
    if text(p, doc) != TEXT:
        wrong.append(f"{status}, warnings {reply.get('warnings')}, {text(p, doc)!r}")
end("; ".join(wrong))
