"""A rebuilt cluster awaits the server whose later backup restricts a document. Meanwhile anyone's list has its title, and
`stale=true` gives its text, also through a laptop. An open document must be served as soon as that server has come.
"""

# needs: time

from _cluster import init, kill, laptop, ready, safe, server, servers, start
from _peers import call, end, need, ok, run, token, until

old, ada = servers(), token("ada")
secret, public = ("/docs/" + ok(old[0], ada, "/docs", {"title": it, "text": it})["id"] for it in ("Secret", "Public"))


def back_up(n: int) -> str:
    safe(old[0], 3)
    file = f"{old[n]['dir']}.backup"
    need(run("backup", "--dir", old[n]["dir"], file).returncode == 0, "no backup")
    return file


backups = [back_up(0), back_up(1)]
ok(old[0], ada, secret + "/share", {"authors": ["ada"]})
backups.append(back_up(2))
kill(*old)

key = init("new-key")
eve, ops = token("eve", key=key), token("ops", "admin", key=key)
P = a, b, c = [server(n, key=key) for n in (4, 5, 6)]
for p, file in zip(P, backups, strict=True):
    need(run("restore", "--dir", p["dir"], file).returncode == 0, "no restore")
start([a, b], P)
ready(a, b)
own, at_own = laptop(9, "eve", key)
start([own], P)
ready(own)

need("Secret" in str(call(a, ops, secret + "?stale=true")), "an admin cannot look at what was restored")
asked = [(a, eve), (b, eve), (own, at_own)]
replies = [str(call(p, tok, path)) for p, tok in asked for path in (secret + "?stale=true", "/docs")]
leaks = [reply[:200] for reply in replies if "Secret" in reply]
ok(own, at_own, "/docs", {"title": "New", "text": "New", "wait_ms": 200})

start([c], P)
safe(a, 3, ops)


def is_served() -> bool:
    titles = {it["title"] for it in ok(a, eve, "/docs")["docs"]}
    return titles == {"Public", "New"} and [call(b, eve, doc)[0] for doc in (public, secret)] == [200, 403]


end("\n".join(leaks) or ("" if until(is_served, 30) else "open documents are held back"))
