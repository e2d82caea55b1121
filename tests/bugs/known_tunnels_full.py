"""4,096 live sockets through a peer without a replica stop all its forwarding to that replica: other people's reads
hang while it says ready.
"""

# needs: release, sockets

import resource
import time

from _cluster import cluster, settle
from _live import Live
from _peers import call, give_up, new, ok, token, verdict

hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
hard >= 10000 or give_up("needs 10,000 descriptors")
resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 65536), hard))
peers = cluster(4, relayed=False)
ada, rita = token("ada"), token("rita")
doc, _ = new(peers[0], ada, "Pay.")
settle(peers)
time.sleep(3)
homes = [r["url"] for r in ok(peers[0], ada, doc)["replicas"]]
door = next(p for p in peers if p["url"] not in homes)
sockets, hung = [], False
for n in range(4200):
    try:
        live = Live(door, doc, ada, timeout=8, write_only=True)
        answer = live.expect("welcome") if live.status == 101 else {}
    except OSError:
        hung = True
        break
    if "welcome" not in answer:
        print("socket", n + 1, "is refused:", live.status, answer)
        break
    sockets.append(live)
began = time.time()
code = call(door, rita, doc, timeout=15)[0]
print(
    "%d sockets of one author are open%s. Another author's read: status %d after %.1f s. Health: %s"
    % (len(sockets), ", and the next got no answer" * hung, code, time.time() - began, call(door, "", "/health")[1])
)
verdict(code != 200 or len(sockets) < 100)
