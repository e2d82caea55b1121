"""A request head that a replica takes fails when it is passed on, and one of 100 KB with no token ends others'
tunnelled sockets.
"""

import base64
import os
import socket
import urllib.parse

from _live import Live
from _peers import call, new, token, up, verdict
from _probes import UPGRADE, address, homes

peers = up(4)
ada = token("ada")
doc, _ = new(peers[0], ada, "Pay within 30 days.")
held, (other,) = homes(peers, ada, doc)
agent = token(
    "drafter", "agent", *[x for name in [doc[6:]] + [os.urandom(16).hex() for _ in range(99)] for x in ("--doc", name)]
)
statuses = [call(p, agent, doc + "/search?q=" + urllib.parse.quote("\U00020000" * 1_000))[0] for p in (held[0], other)]
print("a search of 1,000 characters with a token for 100 documents, on a replica and passed on:", statuses)
adas = Live(other, doc, ada, 60)
adas.get("welcome")
with socket.create_connection(address(other), 10) as s:
    s.sendall(
        f"GET /v1{doc}/live HTTP/1.1\r\nCookie: {base64.b64encode(os.urandom(75_000)).decode()}\r\n{UPGRADE}".encode()
    )
    s.recv(100)
adas.sock.settimeout(2)
try:
    ended = "closed" in adas.next()
except TimeoutError:
    ended = False
print("a stranger's long header ended Ada's socket:", ended)
verdict(ended or statuses != [200, 200])
