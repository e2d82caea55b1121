"""Watches on a peer's event loop and memory, and requests that no client would send."""

import http.client
import json
import os
import resource
import socket
import threading
import time

from _peers import call, ok

UPGRADE = "Host: p\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a2V5\r\n\r\n"


def address(peer):
    host, port = peer["url"][7:].split(":")
    return host, int(port)


def alive(peer):
    return call(peer, "", "/health", timeout=30)[0] == 200


def text(peer, tok, doc):
    return ok(peer, tok, doc)["text"]


def homes(peers, tok, doc):
    """The peers that hold the document, and the others."""
    urls = [r["url"] for r in ok(peers[0], tok, doc + "?brief=true")["replicas"]]
    return [p for p in peers if p["url"] in urls], [p for p in peers if p["url"] not in urls]


def mib(peer, field="VmHWM"):
    try:
        return int(open(f"/proc/{peer['pid']}/status").read().split(field + ":")[1].split()[0]) >> 10
    except (OSError, IndexError):
        return -1


def raw(peer, tok, path, body=None, small=False):
    """Sends a request, and leaves the reply unread."""
    s = socket.socket()
    s.settimeout(60)
    if small:
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    s.connect(address(peer))
    data = b"" if body is None else json.dumps(body).encode()
    s.sendall(
        f"{'GET' if body is None else 'POST'} /v1{path} HTTP/1.1\r\nHost: p\r\nAuthorization: Bearer {tok}\r\nContent-Length: {len(data)}\r\n\r\n".encode()
        + data
    )
    return s


def more_files():
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


class Watch:
    """While it is entered, asks a peer for its health. `wait` is the longest wait, and `work` the event loop's most processor time in one."""

    def __init__(self, peer):
        self.peer, self.wait, self.work, self.died, self.over = peer, 0, 0, False, False

    def __enter__(self):
        tasks = f"/proc/{self.peer['pid']}/task/"
        self.stat = (
            next(tasks + t for t in os.listdir(tasks) if open(tasks + t + "/comm").read() == "peer\n") + "/schedstat"
        )
        self.thread = threading.Thread(target=self.run)
        self.thread.start()
        return self

    def run(self):
        cpu = lambda: int(open(self.stat).read().split()[0]) / 1e9
        while True:
            last, began = self.over, time.time()
            try:
                before = cpu()
                status = call(self.peer, "", "/health", timeout=45)[0]
                self.wait = max(self.wait, time.time() - began)
                self.work = max(self.work, cpu() - before)
            except OSError:
                self.died = True
                return
            if last or not status:
                self.died = not os.path.exists(self.stat)
                return
            time.sleep(0.01)

    def __exit__(self, *_):
        self.over = True
        self.thread.join()

    def __str__(self):
        return f"health waited {self.wait:.1f} s, with {self.work:.1f} s of work on the loop" + (
            ", and the peer died" if self.died else f", peak {mib(self.peer)} MiB"
        )


def at_once(requests):
    """Each is (peer, token, path, body). Their last bytes leave together."""
    sockets = []
    for peer, tok, path, body in requests:
        data = json.dumps(body).encode()
        s = socket.create_connection(address(peer), 60)
        s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sockets.append(s)
        s.sendall(
            f"POST /v1{path} HTTP/1.1\r\nHost: p\r\nAuthorization: Bearer {tok}\r\nContent-Length: {len(data)}\r\n\r\n".encode()
            + data[:-1]
        )
    time.sleep(0.05)
    for s in sockets:
        s.send(b"}")
    replies = [http.client.HTTPResponse(s) for s in sockets]
    return [r.begin() or (r.status, json.loads(r.read())) for r in replies]
