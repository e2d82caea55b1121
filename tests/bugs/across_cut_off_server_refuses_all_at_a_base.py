"""A cut-off server refuses an edit with `run` and `base` whose quote is in that base, if the quote has `all`.

It has no key, and is told of one. With `--control` the quote has no `all`.
"""

# open: record-all

import sys

from _cluster import ADA, cluster, cut, settle
from _peers import call, end, new, ok

P = cluster(3)
doc = new(P[0], ADA, "Pay in 30 days.")[0]
run = ok(P[2], ADA, doc + "/runs", {"label": "Terms"})
settle(P)
cut(P[2:], P[:2])
edits = [{"find": "30", "replace": "45", "all": "--control" not in sys.argv}]
status, reply = call(P[2], ADA, doc + "/edits", {"run": run["run"], "base": run["version"], "edits": edits})
end("" if status == 202 else f"{status} {reply}")
