"""A server that reaches no other says `saved: true` of a version that only it has, when an edit with a `label` finds its work done.

An agent's rewrite gets 202. It reads, asks for the same wording again, and is told that this is saved. The server then loses
its disk, and the wording is gone. With `--control` the second call has no `label`, and gets 202.
"""

import sys

from _cluster import ADA, cluster, kill, settle, text
from _peers import call, end, need, new, ok, token

P, BOT = cluster(3, relayed=False), token("bot", "agent")
doc = new(P[0], ADA, "1. Term. One year.\n\n2. Fee. It is 100.\n")[0]
settle(P)
kill(*P[:2])


def rewrite(**more: str) -> tuple[int, dict]:
    edits, base = [{"clause": "2", "text": "2. Fee. It is 900.\n"}], ok(P[2], BOT, doc)["version"]
    return call(P[2], BOT, doc + "/edits", {"edits": edits, "base": base, "wait_ms": 300, **more})


need(rewrite(label="Fee")[0] == 202, "the first call is not saved")
status, reply = rewrite() if "--control" in sys.argv else rewrite(label="Fee")
need(status in (200, 202), f"the second call: {reply}")
P[2].wipe()
for peer in P:
    peer.start()
settle(P)
is_lost = reply["saved"] and "900" not in text(P[0], doc)
end(f"{status} {reply}, and the text is now {text(P[0], doc)!r}" if is_lost else "")
