"""A peer whose standard error is a full pipe stops answering at its next log line, and ignores SIGTERM."""

# needs: time

import os
import time

from _cluster import Peer, settle
from _peers import call, new, token, until, verdict

peers = [Peer("m%d" % i, relayed=False) for i in range(3)]
a, b, c = peers
for p in peers:
    p.join = peers
out, into = os.pipe()
a.start(stderr=into)
b.start()
c.start()
settle(peers)
ada = token("ada")
doc, _ = new(a, ada, "Pay.")
filler = os.open(
    "/proc/self/fd/%d" % into, os.O_WRONLY | os.O_NONBLOCK
)  # the log's reader has stalled, and the pipe fills
for size in (4096, 1):
    try:
        for _ in range(1 << 20):
            os.write(filler, b"\n" * size)
    except BlockingIOError:
        pass
time.sleep(3)
b.stop()
time.sleep(1)
b.start()
time.sleep(3)  # a neighbour restarts, which is logged at the default level
health, read = call(a, "", "/health", timeout=8)[0], call(a, ada, doc, timeout=5)[0]
a.process.terminate()
ended = until(lambda: a.process.poll() is not None, 8)
print("health:", health, "| read:", read, "| stopped on SIGTERM:", bool(ended))
a.process.kill()
verdict(health != 200 or read != 200)
