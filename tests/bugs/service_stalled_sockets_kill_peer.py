"""Live messages under 16 KiB are not counted against anyone's memory, so one author's sockets that do not read take
over 2 GiB.
"""

# needs: release, memory

import time

from _live import Live
from _peers import new, token, up, verdict
from _probes import alive, mib, more_files

more_files()
peers = up()
p = peers[0]
ada, reader = token("ada"), token("search", "agent", "--read-only")
doc, version = new(p, ada, "Terms")
stalled = [Live(p, doc, reader, 60, small=True) for _ in range(600)]
writer = Live(peers[1], doc, ada, 60, write_only=True)
writer.send({"open": {"n": 1}})
writer.get("opened")
most = 0
for n in range(2, 900):
    writer.send(
        {"edit": {"n": n, **({"base": version} if n == 2 else {}), "splices": [{"at": 0, "insert": "word " * 2_000}]}}
    )
    writer.get("change")
    time.sleep(0.02)
    most = max(most, mib(p))
    if mib(p) < 0:
        break
print(f"600 sockets that do not read, and {n - 1} pastes of 10 KB: the peer held {most} MiB; alive: {alive(p)}")
verdict(most > 1_024 or not alive(p) or "word" not in Live(p, doc, ada, 60).get("welcome")["text"])
