"""After a rebuild from backups with a new key, a laptop's restricted document is open to everyone.

Lee imports a document after the last backup, restricts it to himself, and pins it. The rebuilt servers take its first
changes from his laptop, refuse the rest with the restriction, and serve what they took.
In the control, the backups are made after the restriction.
"""

# needs: time

from _cluster import cli, init, kill, laptop, ready, safe, server, servers, start, terminate, text_or_error
from _peers import call, end, need, new, run, token, until

SECRET = "Our lowest price is 4 million."


def story(is_in_backup, n):
    key = init(f"key-{n}")
    admin = token("ops", "admin", key=key)
    P = servers((n + 1, n + 2, n + 3), key, admin)
    L, lee = laptop(n + 9, "lee", key)
    start([L], P)
    ready(L)
    files = [p["dir"] + ".backup" for p in P]

    def back_up():
        for p, file in zip(P, files, strict=True):
            need(run("backup", "--dir", p["dir"], file).returncode == 0, "no backup")

    is_in_backup or back_up()
    D, _ = new(P[0], lee, SECRET)
    need(cli(P[0], lee, "share", D[6:], "--only", "lee").returncode == 0, "no saved restriction")
    need(cli(L, lee, "pin", D[6:]).returncode == 0, "no pin")
    safe(P[0], 3, admin)
    need(call(P[0], token("eve", key=key), D)[0] == 403, "Eve can read it before the rebuild")
    need(call(L, lee, D)[1].get("authors") == ["lee"], "the laptop lacks the restriction")
    is_in_backup and back_up()
    terminate(L)
    kill(*P)

    key = init(f"new-key-{n}")
    admin, eve = token("ops", "admin", key=key), token("eve", key=key)
    Q = [server(n + i, key=key) for i in (4, 5, 6)]
    need(run("restore", "--dir", Q[0]["dir"], *files).returncode == 0, "no restore")
    start(Q, Q)
    ready(*Q)
    safe(Q[0], 3, admin)
    L["key"] = laptop(n + 9, "lee", key)[0]["key"]
    start([L], Q)
    ready(L)
    leaks = until(lambda: text_or_error(Q[0], D, eve) == SECRET, 15)
    print("control:" if is_in_backup else "not in the backups:", "Eve reads", text_or_error(Q[0], D, eve))
    print("  her list:", [it["title"] for it in call(Q[0], eve, "/docs")[1].get("docs", [])])
    kill(*Q, L)
    return leaks


need(not story(True, 0), "the control leaks")
end("anyone can read the restricted document" if story(False, 10) else "")
