"""One machine, which runs several peers, is dead. A laptop brings documents that it made offline. Their first list of holders names
every peer of that machine, and a quorum is all holders but one. So no peer can make a keyed edit or revert in them while it is down.

In the control the dead machine ran one peer."""
# needs: time

import signal
import time

from _cluster import ADA, FOUNDED, kill, laptop, ready, safe, server, start, tell
from _peers import call, end, need, ok, until


def trial(first, peers_of_last):
    FOUNDED.clear()
    alive = [server(first + i) for i in range(3)]
    dead = [server(first + 3 + i, machine="large") for i in range(peers_of_last)]
    mine, owner = laptop(first + 9, "ada")
    start([*alive, *dead, mine], alive)
    ready(*alive, *dead, mine)
    safe(alive[0], len(alive + dead))
    # The laptop is offline while no server answers it.
    tell(signal.SIGSTOP, *alive, *dead)
    time.sleep(4)
    draft = {"title": "Sale", "text": "Pay within 30 days.", "wait_ms": 0}
    docs = ["/docs/" + ok(mine, owner, "/docs", draft)["id"] for _ in range(8)]
    kill(mine)
    tell(signal.SIGCONT, *alive, *dead)
    safe(alive[0], len(alive + dead))
    kill(*dead)
    time.sleep(3)
    start([mine], alive)
    need(until(lambda: len(call(alive[0], ADA, "/docs")[1].get("docs", [])) == len(docs), 30), "no documents came")
    time.sleep(5)
    stuck = 0
    for doc in docs:
        edit = ok(alive[0], ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "90"}]})
        need(edit["saved"], "an edit without a key is not saved")
        writes = {"/reverts": {"run": edit["run"]}, "/edits": {"edits": [{"find": "Pay", "replace": "Remit"}]}}
        for route, body in writes.items():
            any(call(p, ADA, f"{doc}{route}?resent=true", {**body, "key": route})[0] == 200 for p in alive)
        stuck += not until(lambda doc=doc: ok(alive[0], ADA, doc)["text"] == "Remit within 30 days.", 2)
    print(
        f"the dead machine ran {peers_of_last}: no peer takes an edit or a revert in {stuck} of {len(docs)} documents"
    )
    kill(*alive, mine)
    return stuck


need(not trial(1, 1), "the control failed")
end("one dead machine stops keyed writes" if trial(11, 4) else "")
