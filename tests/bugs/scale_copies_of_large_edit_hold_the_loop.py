"""A keyed request of 16,000 insertions at one offset is taken by two peers. When the copies meet, each replica's event
loop works for over ten seconds on end.
"""

# needs: release

import contextlib

from _known import cluster, cut, give_up, heal, need, settle, text
from _peers import call, new, ok, token, verdict
from _service import Watch

EDITS = 16_000
P, BOT = cluster(3), token("bot", "agent")
doc, base = new(P[0], BOT, "HEAD\nTAIL\n")
settle(P)
request = {"base": base, "key": "k", "wait_ms": 0, "edits": [{"at": 10, "insert": "z"}] * EDITS}
cut([P[1]], [P[0], P[2]])
if len({ok(p, BOT, doc + "/edits", request)["change"] for p in P[:2]}) != 2:
    give_up("there is only one copy")
with contextlib.ExitStack() as stack:
    watches = [stack.enter_context(Watch({**p, "pid": p.process.pid})) for p in P]
    heal()
    settle(P, 300)
    need(lambda: len({call(p, BOT, doc + "?brief=true")[1].get("version") for p in P}) == 1, 120, "the versions differ")
    shown = [text(p, doc).count("z") for p in P]
print(*watches, shown, sep="\n")
verdict(max(watch.work for watch in watches) > 2 or shown != [EDITS] * 3)
