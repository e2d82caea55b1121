"""One keyed request for a copy, sent unchanged to both sides of a cut, makes two documents with different texts.

Someone edits the original between the tries. With `--control` nobody does.
"""

# open: copy-across-a-cut

import sys

from _cluster import ADA, cluster, cut, edit, heal, settle, text
from _peers import call, end, need, new, ok

P = cluster(3)
doc = new(P[0], ADA, "Pay in 30 days.")[0]
settle(P)
cut(P[2:], P[:2])
body = {"copy": doc.split("/")[-1], "title": "Copy", "key": "one", "wait_ms": 500}
need(call(P[2], ADA, "/docs", body)[0] == 202, "the first try is not saved")
if "--control" not in sys.argv:
    need(edit(P[0], ADA, doc, "30", "45")[1].get("saved"), "the edit")
need(ok(P[0], ADA, "/docs", {**body, "wait_ms": 20000})["saved"], "the second try is saved")
heal()
settle(P)
copies = [text(P[0], "/docs/" + it["id"]) for it in ok(P[0], ADA, "/docs?q=Copy")["docs"]]
end("" if len(copies) == 1 else f"one key made {copies}")
