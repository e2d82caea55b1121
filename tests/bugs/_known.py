"""Peers that can be killed, wiped and cut apart without root. Each advertises a relay, which holds bytes back while cut."""

import base64
import contextlib
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

from _peers import FOUNDED, KIDS, NET, TMP, R, call, found, token

HOST = NET + "1"
KEY = TMP + "/key"
ALL = []
CUT = set()
subprocess.run([R, "init", KEY], check=True, capture_output=True)


def give_up(why):
    print("set-up failed:", why)
    sys.exit(2)


def until(test, seconds, step=0.1):
    end = time.time() + seconds
    while True:
        result = test()
        if result or time.time() > end:
            return result
        time.sleep(step)


def need(test, seconds, what):
    return until(test, seconds) or give_up(what)


def dialling_end(conn):
    """Its name in /proc/PID/fd, or None if it is closed. See sock_diag(7).

    Linux is asked for the one socket. Reading its whole table, /proc/net/tcp, takes a busy machine longer than a peer
    waits for a handshake.
    """
    sock_diag, by_family, is_request, inode_at, anything = 4, 20, 1, 84, 0xFFFFFFFF
    (host, port), (to_host, to_port) = conn.getpeername(), conn.getsockname()
    ends = struct.pack("!HH16s16s", port, to_port, socket.inet_aton(host), socket.inet_aton(to_host))
    body = struct.pack("=BBxxI36sIII", socket.AF_INET, socket.IPPROTO_TCP, anything, ends, 0, anything, anything)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, sock_diag) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(body), by_family, is_request) + body)
        reply = kernel.recv(1024)
    if struct.unpack_from("=4xH", reply) == (by_family,):
        return "socket:[%d]" % struct.unpack_from("=I", reply, inode_at)


def caller_of(conn):
    """The peer that dialled this connection."""
    name = dialling_end(conn)
    for peer in ALL:
        folder = "/proc/%d/fd/" % (peer.process.pid if peer.process else 0)
        for fd in os.listdir(folder) if os.path.isdir(folder) else ():
            try:
                if os.readlink(folder + fd) == name:
                    return peer
            except OSError:
                pass


def relay(port, target, is_held):
    """Listens on `port`. `is_held(conn)` gives a function that says whether that connection's bytes wait."""
    server = socket.create_server((HOST, port), backlog=512)

    def pump(a, b, held):
        try:
            while data := a.recv(1 << 16):
                while held():
                    time.sleep(0.02)
                b.sendall(data)
            while held():
                time.sleep(0.02)
        except OSError:
            pass
        for s in (a, b):
            with contextlib.suppress(OSError):
                s.shutdown(2)

    def carry(conn):
        try:
            held = is_held(conn)
            while held():
                time.sleep(0.02)
            far = socket.create_connection((HOST, target))
        except OSError:
            return conn.close()
        for s in (conn, far):
            s.setsockopt(6, socket.TCP_NODELAY, 1)
        threading.Thread(target=pump, args=(far, conn, held), daemon=True).start()
        pump(conn, far, held)
        conn.close()
        far.close()

    def accept():
        while True:
            threading.Thread(target=carry, args=(server.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


class Peer(dict):
    """A server, or with `owner` a laptop. It can be passed to `call`."""

    __hash__, __eq__ = object.__hash__, object.__eq__

    def __init__(self, name, owner=None, relayed=True):
        n = len(ALL)
        ALL.append(self)
        self.name, self.owner, self.process, self.join, self.key = name, owner, None, [], KEY
        self.dir, self.port, self.listen = TMP + "/" + name, 7400 + n, 7600 + n
        self.address = "%s:%d" % (HOST, 7800 + n if relayed else self.listen)
        self["url"] = "http://%s:%d" % (HOST, self.port)
        if owner:
            self.key = self.dir + ".credential"
            out = subprocess.check_output(
                [R, "laptop", "--key", KEY, "--author", owner, self.key], text=True, stderr=subprocess.DEVNULL
            )
            self.token = next(word for word in out.split() if word.startswith("rt1."))
        elif relayed:
            relay(7800 + n, self.listen, self.gate)

    def gate(self, conn):
        who = caller_of(conn)
        if who is None:
            raise OSError("its caller has gone")
        return lambda: (who, self) in CUT

    def start(self, *more, env=None, stderr=None):
        line = [
            R,
            "peer",
            "--dir",
            self.dir,
            "--key",
            self.key,
            "--machine",
            self.name,
            "--name",
            self.name,
            "--http",
            self["url"][7:],
            *more,
        ]
        if not self.owner:
            found(self.dir, self.key)
            line += ["--listen", "%s:%d" % (HOST, self.listen), "--advertise", self.address]
        if self.join:
            line += ["--join", ",".join(peer.address for peer in self.join)]
        self.process = subprocess.Popen(
            line,
            stdout=subprocess.DEVNULL,
            stderr=stderr or open(self.dir + ".log", "a"),
            env={**os.environ, **(env or {})},
        )
        KIDS.append(self.process)
        need(lambda: call(self, "", "/health", timeout=2)[0] == 200, 20, self.name + " did not start")
        return self

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def wipe(self):
        self.stop()
        shutil.rmtree(self.dir)


def cut(some, others):
    CUT.update(pair for a in some for b in others for pair in ((a, b), (b, a)))


def heal():
    CUT.clear()


ADMIN = token("ops", "admin")


def status(peer):
    return call(peer, ADMIN, "/cluster")[1]


def settle(peers, seconds=30):
    need(
        lambda: all(
            (s := status(p)).get("safe") and sum(not x.get("laptop") for x in s["peers"]) >= len(peers) for p in peers
        ),
        seconds,
        "the cluster never said Safe",
    )


def cluster(n=3, *more, relayed=True, env=None):
    """`n` servers, each told to join the first three."""
    FOUNDED.clear()
    peers = [Peer("m%d" % len(ALL), relayed=relayed) for _ in range(n)]
    for p in peers:
        p.join = peers[:3]
    for p in peers:
        p.start(*more, env=env if p is peers[0] else None)
    settle(peers)
    return peers


def text(peer, doc, tok=ADMIN):
    return call(peer, tok, doc)[1].get("text")


def frame(message):
    data = json.dumps(message).encode()
    n = len(data)
    return (
        b"\x81"
        + (
            bytes([128 | n])
            if n < 126
            else b"\xfe" + struct.pack(">H", n)
            if n < 65536
            else b"\xff" + struct.pack(">Q", n)
        )
        + b"\0\0\0\0"
        + data
    )


class Live:
    """The least of a WebSocket client."""

    def __init__(self, peer, doc, tok, timeout=10, **hello):
        host, port = peer["url"][7:].split(":")
        self.sock = socket.create_connection((host, int(port)), timeout)
        self.file = self.sock.makefile("rb")
        self.queue = []
        self.sock.sendall(
            (
                f"GET /v1{doc}/live HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n\r\n"
            ).encode()
        )
        self.status = int(self.file.readline().split()[1])
        while self.file.readline().strip():
            pass
        if self.status == 101:
            self.send({"hello": {"token": tok, **hello}})

    def send(self, message):
        self.sock.sendall(frame(message))

    def next(self):
        while not self.queue:
            head = self.file.read(2)
            if len(head) < 2 or head[0] & 15 == 8:
                return {"closed": {}}
            n = head[1] & 127
            n = n if n < 126 else int.from_bytes(self.file.read(2 if n == 126 else 8), "big")
            data = self.file.read(n)
            if head[0] & 15 == 1:
                self.queue = [json.loads(line) for line in data.splitlines() if line]
        return self.queue.pop(0)

    def expect(self, kind):
        while True:
            message = self.next()
            if kind in message or "error" in message or "closed" in message:
                return message
