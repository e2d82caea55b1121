"""After a rebuild from backups with a new key, the servers refuse a laptop's own edits for good.

The document has one author, the laptop's owner. The old cluster had written its list of holders into it after the backup:
because the document was new, or because a server's disk was replaced. No token makes that change acceptable.
The control has no such change after the backup.
"""

# needs: time

import shutil

from _cluster import cli, edit, init, kill, laptop, ready, safe, server, servers, start, terminate, text_or_error
from _peers import end, need, new, run, token, until

WANTED = "Pay in 45 days, by fax."


def story(name, n):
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

    if name == "new document":
        back_up()
    D, _ = new(L, lee, "Pay in 30 days, by post.")
    need(cli(L, lee, "pin", D[6:]).returncode == 0, "no pin")
    safe(P[0], 3, admin)
    if name != "new document":
        back_up()
    if name == "replaced disk":
        kill(P[2])
        shutil.rmtree(P[2]["dir"])
        start([P[2]], P)
        ready(P[2])
        safe(P[0], 3, admin)
    need(edit(P[0], lee, D, "post", "courier")[0] == 200, "no edit on a server")
    need(until(lambda: "courier" in text_or_error(L, D, lee), 10), "the laptop does not follow")
    need(edit(L, lee, D, "courier", "fax")[0] == 200, "no saved edit on the laptop")
    kill(*P)
    need(edit(L, lee, D, "30", "45", wait_ms=100)[0] == 202, "no offline edit")
    terminate(L)

    key = init(f"new-key-{n}")
    admin = token("ops", "admin", key=key)
    renewed, lee = laptop(n + 9, "lee", key)
    L["key"] = renewed["key"]
    Q = [server(n + i, key=key) for i in (4, 5, 6)]
    need(run("restore", "--dir", Q[0]["dir"], *files).returncode == 0, "no restore")
    start([*Q, L], Q)
    ready(*Q, L)
    need(text_or_error(L, D, lee, "?stale=true") == WANTED, "the laptop lacks its own edits")
    arrived = until(lambda: text_or_error(Q[0], D, admin) == WANTED, 30)
    print(f"{name}: the servers have {text_or_error(Q[0], D, admin)!r}")
    print("  the owner's next edit:", edit(L, lee, D, "Pay", "Settle", "?stale=true")[0])
    print(" ", cli(Q[0], admin, "status").stdout.splitlines()[0])
    kill(*Q, L)
    return arrived


need(story("control", 0), "the control's edits do not arrive")
stranded = [name for name, n in (("new document", 10), ("replaced disk", 20)) if not story(name, n)]
end("the owner's own edits are refused: " + ", ".join(stranded) if stranded else "")
