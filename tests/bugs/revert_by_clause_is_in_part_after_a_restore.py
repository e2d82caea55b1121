"""After a restore has stopped an open run, a revert by clause no longer waits for its cut-off writer, and is applied in part.

With `--control` there is no restore, and the revert is refused.
"""

import sys

from _cluster import ADA, cluster, cut, edit, heal, settle, text
from _peers import call, end, need, new, ok, token, until

P, BOT = cluster(3), token("bot", "agent")
doc, _ = new(P[0], ADA, "1. Fee: 100. Term: 12 months.\n2. Ohio law applies.\n")
run = ok(P[2], BOT, doc + "/runs", {"label": "redraft"})["run"]
edit(P[2], BOT, doc, "100", "900", run=run)
revert = ok(P[0], ADA, doc + "/reverts", {"run": run})["revert"]
without = ok(P[0], ADA, doc)["version"]
undone = ok(P[0], ADA, f"{doc}/reverts/{revert}/undo", {})["version"]
ok(P[2], ADA, f"{doc}?after={undone}")
cut(P[2:], P[:2])
need(edit(P[2], BOT, doc, "12", "36", run=run, wait_ms=100)[0] == 202, "the cut-off edit")
if "--control" not in sys.argv:
    ok(P[0], ADA, doc + "/edits", {"base": ok(P[0], ADA, doc)["version"], "edits": [{"restore": without, "leave": []}]})
status, reply = call(P[0], ADA, doc + "/reverts", {"run": run, "clause": "1", "wait_ms": 1500})
heal()
settle(P)
is_left = until(lambda: "36" in text(P[0], doc), 5)
print(status, reply.get("state") or reply["error"]["code"], repr(text(P[0], doc)))
end("clause 1 is reverted and saved, and keeps the run's 36" if status == 200 and is_left else "")
