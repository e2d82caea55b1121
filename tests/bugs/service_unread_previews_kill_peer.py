"""Replies to a POST are not counted against anyone's memory, so a read-only client that does not read its dry runs
kills the peer.
"""

# needs: release, memory

import time

from _peers import new, ok, token, up, verdict
from _probes import alive, mib, raw

p = up()[0]
ada, agent, reader = token("ada"), token("drafter", "agent"), token("search", "agent", "--read-only")
doc, version = new(p, ada, "Terms\n")
run = ok(
    p,
    agent,
    doc + "/edits",
    {"base": version, "edits": [{"at": 6, "insert": ("契約" * 500 + "\n") * 4_000}], "wait_ms": 60_000},
)["run"]
held, most, began = [], 0, time.time()
try:
    while len(held) < 300 and time.time() - began < 50:
        s = raw(p, reader, doc + "/reverts", {"run": run, "dry_run": True}, small=True)
        if s.recv(12).endswith(b"200"):
            held.append(s)
        else:
            s.close()
            time.sleep(0.2)
        most = max(most, mib(p))
        if most > 1_500:
            break
except OSError:
    pass
print(
    f"{len(held)} previews of 12 MB unread after {time.time() - began:.0f} s; the peer held {most} MiB; alive: {alive(p)}"
)
verdict(not held or most > 1_024 or not alive(p))
