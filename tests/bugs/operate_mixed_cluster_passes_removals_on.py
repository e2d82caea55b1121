"""Servers of the last release and of this release form one cluster, whichever founds it, and a removal reaches each behind a backlog."""

# needs: last

import os

from _cluster import edit, init, kill, ready, safe, server, start, text_or_error
from _peers import LAST, R, call, end, need, new, ok, token

OLD, wrong = LAST, []
for n, binaries in (0, (R, OLD, R)), (10, (OLD, R, OLD)):
    key = init(f"key-{n}")
    ops, ada, eve = token("ops", "admin", key=key), token("ada", key=key), token("eve", key=key)
    P = first, away, _ = [server(n + i, key=key) for i in (1, 2, 3)]
    for p, binary in zip(P, binaries, strict=True):
        start([p], P, binary=binary)
    ready(*P)
    safe(away, 3, ops)
    doc, _ = new(first, ada, "Start. End.", authors=["ada", "eve"])
    safe(first, 3, ops)
    kill(away)
    for _ in range(4):
        need(edit(first, ada, doc, "End.", os.urandom(20_000).hex(" ", 4) + " End.")[0] == 200, "no edit")
    ok(first, ada, doc + "/share", {"remove": ["eve"]})
    start([away], P, binary=binaries[1])
    ready(away)
    wrong += ["Eve reads"] * (call(away, eve, doc)[0] == 200)
    safe(away, 3, ops)
    wrong += ["Eve is not out"] * (call(away, eve, doc)[0] != 403)
    wrong += ["the texts differ"] * (text_or_error(away, doc, ada) != ok(first, ada, doc)["text"])
    kill(*P)
end(", ".join(wrong))
