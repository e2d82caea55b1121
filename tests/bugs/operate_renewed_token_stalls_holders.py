"""An agent renewed its token within a run, and sent N more edits at the base that it had read. Once any token was revoked,
every holder stood still for a time that grew with N cubed, and again at each load of the document.
"""

# needs: release, time

import time

from _cluster import ADA, ADMIN, ready, safe, servers, start, terminate
from _peers import call, end, need, new, ok, token, until
from _probes import Watch

N = 2000
P, OLD = servers(), token("bot", "agent")
NEW = token("bot", "agent")
D, base = new(P[0], ADA, "word " * (N + 1))
run, began = ok(P[0], OLD, D + "/runs", {"label": "Cite check"})["run"], time.time()
for i in range(N):
    change = {"at": 5 * i, "delete": 4, "insert": "term"}
    ok(P[0], NEW if i else OLD, D + "/edits", {"run": run, "base": base, "edits": [change]})
print(f"{N} edits took {time.time() - began:.1f} s")
ok(P[0], NEW, f"{D}/runs/{run}/close", {})
safe(P[0], 3)


def most_work(act):
    """The most processor time for which the first server's loop answered nobody."""
    with Watch({"pid": P[0].process.pid, **P[0]}) as watch:
        act()
        need(until(lambda: call(P[0], ADA, D + "?brief=true", timeout=120)[0] == 200, 120), "no read")
        time.sleep(3)
    return watch.work


work = [most_work(lambda: call(P[0], ADMIN, "/tokens/revoke", {"token": token("somebody else")}, timeout=120))]
terminate(*P)
start(P, P)
ready(P[0])
work.append(most_work(lambda: None))
print("Seconds of work after the revocation, and after a restart:", work)
end("the server stood still" if max(work) > 2 else "")
