"""Documents that sockets keep in memory count against nobody, so one author with some 60 sockets on the largest
documents kills a peer.
"""

# needs: release, memory

import http.client
import json
import time

from _live import Live
from _peers import token, up, verdict
from _probes import address, alive, mib

p = up()[0]
ada, sockets, most = token("ada"), [], 0
body = json.dumps(
    {"title": "t", "text": ("契約" * 499 + "。\n") * 9_900, "wait_ms": 60_000}, ensure_ascii=False
).encode()
try:
    for _ in range(70):
        c = http.client.HTTPConnection(*address(p), timeout=60)
        c.request("POST", "/v1/docs", body, {"Authorization": "Bearer " + ada})
        made = json.load(c.getresponse())
        if "id" not in made:
            time.sleep(0.5)
            continue
        sockets.append(Live(p, "/docs/" + made["id"], ada, 60, write_only=True))
        most = max(most, mib(p))
        if most > 1_500:
            break
except (OSError, http.client.HTTPException):
    pass
print(f"{len(sockets)} idle sockets; the peer held {most} MiB, with --memory-mib at 512; alive: {alive(p)}")
verdict(not sockets or most > 1_500 or not alive(p) or "welcome" not in sockets[0].next())
