"""When two peers take one keyed request to open a run, replicas with the same changes give different runs for that key
for good.
"""

import time

from _peers import new, ok, token, up, verdict
from _probes import at_once

peers = up()
agent, seen = token("drafter", "agent"), []
for _ in range(8):
    doc, version = new(peers[0], agent, "Terms")
    body = {"label": "Longer terms", "key": "k"}
    for p in peers:
        ok(p, agent, f"{doc}?after={version}")
    at_once([(p, agent, doc + "/runs", body) for p in peers[:2]])
    time.sleep(0.5)
    retries = [ok(p, agent, doc + "/runs", body) for p in peers]
    if len({r["version"] for r in retries}) == 1:
        seen.append(len({r["run"] for r in retries}))
print("different runs that three replicas of one version give for one key, in each try:", seen)
verdict(not seen or max(seen) > 1)
