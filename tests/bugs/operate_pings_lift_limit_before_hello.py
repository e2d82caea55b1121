"""With a ping between its fragments, a socket without a token holds 30 MiB where 256 KiB is the limit."""

# needs: release

import resource
import socket
import time

from _cluster import ADA, servers, text_or_error
from _peers import end, need, new

P = servers()
p = P[0]
D, _ = new(p, ADA, "Pay in 30 days.")
memory = lambda: int(open(f"/proc/{p.pid}/statm").read().split()[1]) * resource.getpagesize() >> 20


def send(pings):
    """Sends an unfinished first message of up to 30 MiB, and gives the socket."""
    s = socket.create_connection((p["url"][7:-6], 17301), 5)
    s.sendall(
        f"GET /v1{D}/live HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
    )
    need(b" 101 " in s.recv(999), "no socket")
    try:
        for n in range(512):
            s.sendall((b"\0" if n else b"\1") + b"\xfe\xf0\0\0\0\0\0" + b" " * 0xF000 + b"\x89\x80\0\0\0\0" * pings)
    except OSError:
        pass
    return s


before = memory()
held = [send(0) for _ in range(20)]
plain = memory() - before
held += [send(1) for _ in range(20)]
time.sleep(0.5)
grown = memory() - before
print(
    f"20 sockets without pings: {plain} MiB more. 20 with pings: {grown} MiB more. Read: {(read := text_or_error(p, D))!r}"
)
end(
    "sockets without a token took that memory"
    if grown > 100
    else ""
    if read == "Pay in 30 days."
    else "the peer does not answer"
)
