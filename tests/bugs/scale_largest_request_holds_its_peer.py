"""A peer applies a request of 100,000 edits on its event loop in one piece, and nobody's typing is answered meanwhile."""

# open: K65
# needs: release, time, speed

import threading

from _peers import call, give_up, new, token, up, verdict
from _scale import loop_cpu, prose

[peer], ada, text = up(1), token("ada"), prose(3_000_000)
doc, base = new(peer, ada, text)
edits = [{"at": at, "delete": 2, "insert": "new"} for at in range(2_500_000, 0, -25)]
body, replies, held = {"base": base, "edits": edits, "wait_ms": 0}, [], 0
writer = threading.Thread(target=lambda: replies.append(call(peer, ada, doc + "/edits", body, timeout=400)))
writer.start()
while writer.is_alive():
    began = loop_cpu(peer["pid"])
    call(peer, "", "/health")
    held = max(held, loop_cpu(peer["pid"]) - began)
    writer.join(0.005)
if replies[0][0] not in (200, 202):
    give_up(f"the edits gave {replies[0][0]}")
print(f"the loop worked for {held:.2f} s during one health call")
verdict(held > 0.05)
