"""More for the service_* scripts: a live socket, a watch on the event loop, and peers that can be stopped and started."""

import http.client
import json
import os
import resource
import socket
import struct
import subprocess
import sys
import threading
import time

from _peers import KIDS, TMP, R, call, found, free, ok


def fail(why):
    print("setup failed:", why)
    sys.exit(2)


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


UPGRADE = "Host: p\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a2V5\r\n\r\n"


class Live:
    """It reads only when asked to."""

    def __init__(self, peer, tok, doc, small=False, **hello):
        self.s, self.queue, self.buffer = socket.socket(), [], bytearray()
        self.s.settimeout(60)
        if small:
            self.s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        self.s.connect(address(peer))
        self.s.sendall(f"GET /v1{doc}/live HTTP/1.1\r\n{UPGRADE}".encode())
        self.head = b""
        while not self.head.endswith(b"\r\n\r\n") and (byte := self.s.recv(1)):
            self.head += byte
        if tok:
            self.send({"hello": {"token": tok, **hello}})

    def send(self, *messages):
        data = "\n".join(map(json.dumps, messages)).encode()
        self.s.sendall(struct.pack("!BBQI", 0x81, 0xFF, len(data), 0) + data)

    def frame(self):
        b = self.buffer
        if len(b) < 2:
            return None
        start = {126: 4, 127: 10}.get(b[1], 2)
        size = int.from_bytes(b[2:start], "big") if start > 2 else b[1]
        if len(b) < start + size:
            return None
        kind, data = b[0], bytes(b[start : start + size])
        del b[: start + size]
        return kind, data

    def next(self, timeout=60):
        """A message, {} after the timeout, or None at the end."""
        while not self.queue:
            frame = self.frame()
            if frame and frame[0] != 0x81:
                return None
            if frame:
                self.queue = [json.loads(line) for line in frame[1].split(b"\n")][::-1]
                continue
            self.s.settimeout(timeout)
            try:
                data = self.s.recv(1 << 20)
            except TimeoutError:
                return {}
            except OSError:
                return None
            finally:
                self.s.settimeout(60)
            if not data:
                return None
            self.buffer += data
        return self.queue.pop()

    def expect(self, kind):
        while (m := self.next()) and kind not in m and "error" not in m:
            pass
        return m[kind] if m and kind in m else fail(f"no {kind} but {m}")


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


def start(peer):
    child = subprocess.Popen([R, "peer", *peer["args"]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    KIDS.append(child)
    peer.update(child=child, pid=child.pid)
    for _ in range(400):
        if call(peer, "", "/health")[0] == 200:
            return peer
        time.sleep(0.05)
    fail("a peer did not start")


def stop(*peers):
    for p in peers:
        p["child"].kill()
        p["child"].wait()


def ready(peers, count):
    for _ in range(400):
        if all((h := call(p, "", "/health")[1]).get("ready") and h["peers"] >= count for p in peers):
            return peers
        time.sleep(0.05)
    fail("the peers did not meet")


def servers(n=3):
    """As `up`, but each can be stopped and started."""
    subprocess.run([R, "init", TMP + "/key"], check=True, capture_output=True)
    found(TMP + "/p0")
    links, peers = [free() for _ in range(n)], []
    for i, link in enumerate(links):
        http = free()
        args = [
            "--dir",
            f"{TMP}/p{i}",
            "--key",
            TMP + "/key",
            "--machine",
            f"m{i}",
            "--listen",
            link,
            "--http",
            http,
            "--join",
            ",".join(links),
        ]
        peers.append(start({"url": "http://" + http, "listen": link, "args": args}))
    return ready(peers, n)


def laptop(peers, owner):
    subprocess.run(
        [R, "laptop", "--key", TMP + "/key", "--author", owner, f"{TMP}/{owner}.laptop"],
        check=True,
        capture_output=True,
    )
    http = free()
    args = [
        "--dir",
        f"{TMP}/{owner}",
        "--key",
        f"{TMP}/{owner}.laptop",
        "--machine",
        owner + "-laptop",
        "--http",
        http,
        "--join",
        peers[0]["listen"],
    ]
    return ready([start({"url": "http://" + http, "args": args})], len(peers) + 1)[0]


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
