"""Replies that a hung program never reads are held with no time limit, and its author can read no large document on
that peer meanwhile.
"""

# needs: release

import socket
import sys
import time

from _peers import call, new, token, up, verdict

p = up()[0]
ada = token("ada")
D, _ = new(p, ada, "Pay within 30 days. " * 450_000)
hung = []
for _ in range(40):
    hung.append(s := socket.create_connection(("127.0.0.1", int(p["url"].rsplit(":", 1)[1])), timeout=10))
    s.sendall(f"GET /v1{D} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {ada}\r\n\r\n".encode())
    s.recv(12)
    time.sleep(0.05)
end = time.time() + 45  # a pause in a request's body is given up after 30 s
while time.time() < end:
    status, reply = call(p, ada, D, timeout=5)
    if status == 200:
        verdict(False)
    time.sleep(2)
print(f"FAULT: 45 s after 40 downloads stalled, their author's next read still gets {status} {reply.get('error')}")
sys.exit(1)
