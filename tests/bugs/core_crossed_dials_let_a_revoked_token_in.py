"""A server returns behind a long link. Its own dial loses to its neighbour's, which began a little later.

Which dial loses depends on the IDs, so each of the two servers returns in turn. With `together` both dials begin at once.
"""

import contextlib
import queue
import socket
import sys
import threading
import time

from _cluster import ADMIN, Peer, settle
from _network import HOST
from _peers import call, ok, token, verdict

ONE_WAY = 1.0
LATER = 0 if "together" in sys.argv else 0.85


class Line:
    """A relay in front of a peer. It holds each byte for `delay`, and all until `opens`."""

    def __init__(self, peer: Peer) -> None:
        self.peer, self.delay, self.opens = peer, 0.0, 0.0
        self.server = socket.create_server((HOST, 0))
        peer.advertise = "%s:%d" % self.server.getsockname()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            threading.Thread(target=self.carry, args=(self.server.accept()[0],), daemon=True).start()

    def carry(self, near: socket.socket) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection(self.peer.listen.split(":")) as far:
            threading.Thread(target=self.pump, args=(far, near), daemon=True).start()
            self.pump(near, far)

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        flying: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

        def read() -> None:
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    flying.put((max(time.monotonic(), self.opens) + self.delay, data))
            flying.put((0, b""))

        threading.Thread(target=read, daemon=True).start()
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for arrival, data in iter(flying.get, (0, b"")):
                time.sleep(max(0, arrival - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def lets_in(peer: Peer, revoked: str) -> bool:
    began = time.monotonic()
    while (status := call(peer, revoked, "/me")[0]) not in (200, 401):
        time.sleep(0.02)
    print(peer.name, status, "after %.1f s" % (time.monotonic() - began))
    return status == 200


servers = [Peer(name, relayed=False) for name in ("m0", "m1")]
lines = {server: Line(server) for server in servers}
for server in servers:
    server.join = servers
    server.start()
leaks = []
for away, other in servers, servers[::-1]:
    for line in lines.values():
        line.delay = 0
    settle(servers)
    lee = token("Lee")
    away.stop()
    ok(other, ADMIN, "/tokens/revoke", {"token": lee, "wait_ms": 100})
    for line in lines.values():
        line.delay = ONE_WAY
    lines[away].opens = time.monotonic() + LATER
    away.start()
    leaks.append(lets_in(away, lee))
verdict(any(leaks))
