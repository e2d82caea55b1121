"""An edit that came before a document's restriction is damaged in every copy. `accept-loss` then opens the document to
everyone, with what was written in it since, and says nothing of that. JOIN=1: new machines open it with no `accept-loss`.

CONTROL=1 damages an edit that came after the restriction.
"""

import os
import time

from _cluster import ADA, ADMIN, cli, edit, safe, server, servers, start, status, terminate, text_or_error
from _peers import call, end, need, new, ok, token, until


def flip(p, word):
    with open(p["dir"] + "/log-0000000001", "r+b") as log:
        log.seek(need(log.read().find(word) + 1, "the edit is not in the log") - 1)
        log.write(bytes([word[0] ^ 1]))


P, EVE = servers(), token("eve")
D, _ = new(P[0], ADA, "Pay in 30 days.")
steps = [lambda: edit(P[0], ADA, D, "30", "sixtyish"), lambda: ok(P[0], ADA, D + "/share", {"authors": ["ada"]})]
[step() for step in (steps[::-1] if os.environ.get("CONTROL") else steps)]
time.sleep(3)
safe(P[0], 3)
terminate(*P)
[flip(p, b"sixtyish") for p in P]
start(P, P)
need(until(lambda: all(call(p, ADA, D)[1].get("lost_changes") for p in P), 30), "no alarm")
need(call(P[0], EVE, D)[0] == 403, "Eve is not shut out")
need(edit(P[0], ADA, D, "Pay", "Secretly pay")[0] == 200, "no edit")
if os.environ.get("JOIN"):
    more = [server(i) for i in range(4, 10)]
    start(more, P)
    P += more
else:
    said = cli(P[0], ADMIN, "accept-loss", D[6:])
    print(said.stdout, said.stderr)
    need(until(lambda: status(P[0]).get("safe"), 20), "not Safe")
leak = until(lambda: [p["machine"] for p in P if "Secretly" in text_or_error(p, D, EVE)], 10)
end(f"Eve reads the restricted document on {leak}" if leak else "")
