"""A link whose length a script can change."""

import contextlib
import queue
import socket
import threading
import time

from _cluster import Peer
from _network import HOST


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
