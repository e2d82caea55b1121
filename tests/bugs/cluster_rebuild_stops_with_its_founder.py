"""In a rebuild, the founder dies before the last server has started. All the others then run and have all the backups, but none
serves a restored document for as long as the founder is down.

In the control the founder dies after the last server has started."""

# needs: time

from _cluster import init, kill, ready, safe, server, servers, start
from _peers import TMP, call, end, need, new, run, token, until

old = servers()
docs = [new(old[0], token("ada"), "Liability is capped.")[0] for _ in range(3)]
safe(old[0], 3)
backups = [f"{TMP}/{p['machine']}.backup" for p in old]
for p, file in zip(old, backups, strict=True):
    need(run("backup", "--dir", p["dir"], file).returncode == 0, "no backup")
kill(*old)


def is_served(n, is_early):
    key = init(f"key-{n}")
    ada = token("ada", key=key)
    P = a, b, c, d = [server(n + i, key=key) for i in (1, 2, 3, 4)]
    for p in P:
        need(run("restore", "--dir", p["dir"], *backups).returncode == 0, "no restore")
    start([a, b, c], P)
    ready(a, b, c)
    if is_early:
        until(lambda: all(call(p, ada, doc, timeout=1)[0] == 200 for doc in docs for p in (a, b, c)), 3)
        kill(a)
    start([d], P)
    ready(d)
    if not is_early:
        safe(a, 4, token("ops", "admin", key=key))
        kill(a)
    served = until(lambda: all(call(b, ada, doc)[0] == 200 for doc in docs), 20)
    print(f"early: {is_early}, served: {served}, {str(call(b, ada, docs[0]))[:150]}")
    kill(b, c, d)
    return served


need(is_served(10, False), "the control")
end("" if is_served(20, True) else "one dead machine keeps the restored documents from opening")
