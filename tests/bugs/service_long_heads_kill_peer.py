"""Connections each keep the buffer of a long head, finished or not, and together kill a peer."""

# needs: release, sockets, memory

import contextlib
import socket

from _peers import new, token, up, verdict
from _probes import UPGRADE, address, alive, mib, more_files

more_files()
p = up()[0]
ada = token("ada")
doc, _ = new(p, ada, "Pay within 30 days.")
long = f"X-Long: {'x' * 120_000}\r\n"
for name, head in (
    ("unfinished", f"GET /v1/me HTTP/1.1\r\n{long}"),
    ("answered", f"GET /v1/health HTTP/1.1\r\n{long}Host: p\r\n\r\n"),
    ("with a body to come", f"POST /v1/docs HTTP/1.1\r\n{long}Host: p\r\nContent-Length: 100000\r\n\r\n"),
    ("of a socket", f"GET /v1{doc}/live HTTP/1.1\r\n{long}{UPGRADE}"),
    (
        "of one author's open requests",
        f"POST /v1/docs HTTP/1.1\r\nX:{' ' * 120_000}x\r\nAuthorization: Bearer {ada}\r\nContent-Length: 9\r\n\r\n",
    ),
):
    with contextlib.ExitStack() as connections:
        for _ in range(8_000):
            with contextlib.suppress(OSError):
                connections.enter_context(socket.create_connection(address(p), 10)).sendall(head.encode())
        is_alive = alive(p)
        print(f"8,000 long heads, {name}: peak {mib(p)} MiB")
    # The budget of one author, or of all sockets without a token, is 256 MiB.
    if not is_alive or mib(p) > 600:
        verdict(True)
verdict(False)
