"""Live messages under 16 KiB are not counted against anyone's memory, so one author's sockets that do not read take
over 2 GiB.
"""

# needs: release, memory

import time

from _peers import new, token, up, verdict
from _service import Live, alive, mib, more_files

more_files()
peers = up()
p = peers[0]
ada, reader = token("ada"), token("search", "agent", "--read-only")
doc, version = new(p, ada, "Terms")
stalled = [Live(p, reader, doc, small=True) for _ in range(600)]
writer = Live(peers[1], ada, doc, write_only=True)
writer.send({"open": {"n": 1}})
writer.expect("opened")
most = 0
for n in range(2, 900):
    writer.send(
        {"edit": {"n": n, **({"base": version} if n == 2 else {}), "splices": [{"at": 0, "insert": "word " * 2_000}]}}
    )
    writer.expect("change")
    time.sleep(0.02)
    most = max(most, mib(p))
    if mib(p) < 0:
        break
print(f"600 sockets that do not read, and {n - 1} pastes of 10 KB: the peer held {most} MiB; alive: {alive(p)}")
verdict(most > 1_024 or not alive(p) or "word" not in Live(p, ada, doc).expect("welcome")["text"])
