"""16,384 idle connections from one address, with no token, leave a peer answering nobody."""

# needs: release, sockets

import resource
import socket
import time

from _cluster import ADA, servers, status
from _peers import NET, call, end, need, new

most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
need(most > 17_000, "too few descriptors")
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
P = servers()
D, _ = new(P[0], ADA, "Pay in 30 days.")
idle = []
try:
    for _ in range(16_400):
        idle.append(socket.create_connection((NET + "1", 17301), 3, (NET + "50", 0)))
except OSError as error:
    print("stopped at", len(idle), error)
time.sleep(1)
code, reply = call(P[0], ADA, D, timeout=15)
print("a read:", code, reply.get("text") or reply, "Safe:", status(P[1]).get("safe"))
end("" if code == 200 else "no answer in 15 s")
