"""A keyed edit with a `label` that changed nothing is made anew by its retry, and changes what a lawyer has written since.

Its only match had been taken back, and was skipped. With `--control` it has a second match, so the first try changes something.
"""

import sys

from _cluster import ADA, cluster, edit, text
from _peers import end, need, new, ok, token

P, BOT = cluster(3, relayed=False), token("bot", "agent")
doc = new(P[0], ADA, "Pay in 30 days.\n\nOther terms follow here.\n\nEND")[0]
rule = {"label": "Terms", "task": "net-45", "edits": [{"find": "30 days", "replace": "45 days", "all": True}]}
ok(P[0], ADA, doc + "/reverts", {"run": ok(P[0], BOT, doc + "/edits", {**rule, "key": "night-1"})["run"]})
if "--control" in sys.argv:
    need(edit(P[0], ADA, doc, "END", "Deliver in 30 days.\n\nEND")[1].get("saved"), "a second match")
first = ok(P[0], BOT, doc + "/edits", {**rule, "key": "night-2"})
need(first["saved"] and first["skipped"], "the match is skipped")
need(edit(P[0], ADA, doc, "END", "Notice is 30 days.")[1].get("saved"), "Ada's edit")
again = ok(P[0], BOT, doc + "/edits?resent=true", {**rule, "key": "night-2"})
is_same = again["change"] == first["change"] and "Notice is 30 days" in text(P[0], doc)
end("" if is_same else f"the retry got another receipt, and the text is {text(P[0], doc)!r}")
