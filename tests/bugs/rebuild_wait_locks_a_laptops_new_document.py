"""A new cluster, with no backups, runs on three of the four servers in its `--join`. A document that is made on a server works.
One that is made on a laptop is never saved, and its author then gets 503 for it, also on that laptop.

In the control all four run."""

from _cluster import edit, init, kill, laptop, ready, server, start
from _peers import call, end, need, new


def works(n, running):
    key = init(f"key-{n}")
    P = [server(n + i, key=key) for i in range(4)]
    L, lee = laptop(n + 9, "lee", key)
    start(P[:running], P)
    ready(*P[:running])
    start([L], P)
    ready(L)
    need(edit(P[0], lee, new(P[0], lee, "Pay 30.")[0], "30", "40")[0] == 200, "a server's document")
    status, reply = call(L, lee, "/docs", {"title": "t", "text": "Pay 30."})
    doc = "/docs/" + reply["id"]
    got = [status, edit(L, lee, doc, "30", "40")[0], call(L, lee, doc)[0], call(P[0], lee, doc)[0]]
    print(f"{running} of 4: create, edit, read on the laptop, read on a server: {got}")
    kill(L, *P[:running])
    return got == [201, 200, 200, 200]


need(works(10, 4), "the control")
end("" if works(30, 3) else "the laptop's document is locked")
