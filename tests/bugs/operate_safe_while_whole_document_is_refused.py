"""After a rebuild with a new key, servers refuse a laptop's document that the backup lacks. `status` must not say Safe.

CONTROL=1: the backup has the document's start, and `status` names the laptop.
"""

# needs: time

import collections
import os
import time

from _cluster import (
    ADA,
    ADMIN,
    cli,
    edit,
    init,
    kill,
    laptop,
    ready,
    safe,
    server,
    servers,
    start,
    status,
    text_or_error,
)
from _peers import TMP, end, need, new, run, token

P = servers()
L, LEE = laptop(9, "lee")
start([L], P)
ready(L)
new(P[0], ADA, "An older document.")
backup = lambda: need(run("backup", "--dir", P[0]["dir"], TMP + "/backup").returncode == 0, "no backup")
os.environ.get("CONTROL") or backup()
D, _ = new(P[0], ADA, "Pay in 30 days, by post.")
safe(P[0], 3, ADMIN)
os.environ.get("CONTROL") and backup()
need(edit(P[0], ADA, D, "30", "60")[0] == 200, "no edit")
need(cli(L, LEE, "pin", D[6:]).returncode == 0, "no pin")
need(edit(L, LEE, D, "post", "fax")[0] == 200, "no edit on the laptop")
kill(*P, L)

key = init("new-key")
admin = token("ops", "admin", key=key)
renewed, LEE = laptop(9, "lee", key=key)
L["key"] = renewed["key"]
Q = [server(i, key=key) for i in (11, 12, 13)]
need(run("restore", "--dir", Q[0]["dir"], TMP + "/backup").returncode == 0, "no restore")
start([*Q, L], Q)
ready(*Q, L)
time.sleep(5)
print("Lee's next edit:", edit(L, LEE, D, "Pay", "Settle", "?stale=true")[0])
verdicts = collections.Counter()
for _ in range(60):
    it = status(Q[0], admin)
    verdicts[f"safe {it['safe']}, refused {sum(q['refused'] for q in it['peers'])}"] += 1
    time.sleep(0.5)
print(dict(verdicts), cli(Q[0], admin, "status").stdout, sep="\n")
on_server, on_laptop = text_or_error(Q[0], D, admin), text_or_error(L, D, LEE, "?stale=true")
print("server:", on_server, "\nlaptop:", on_laptop)
end(
    "Safe, while the laptop's edits are refused"
    if on_server != on_laptop and verdicts["safe True, refused 0"] > 10
    else ""
)
