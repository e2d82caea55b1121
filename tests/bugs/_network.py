"""Relays that stand between peers, to hold their bytes back or delay them, and a server that is no peer."""

import contextlib
import http.server
import queue
import socket
import struct
import threading
import time

from _peers import NET

HOST = NET + "1"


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


def far(p, one_way):
    """Puts a relay that delays each byte in front of the server's port. Start it with `--advertise` and the result."""
    host, port = p["listen"].split(":")
    door = socket.create_server((host, 17302))

    def spawn(work, *args):
        threading.Thread(target=work, args=args, daemon=True).start()

    def take(source, line):
        try:
            while data := source.recv(1 << 16):
                line.put((time.time() + one_way, data))
        except OSError:
            pass
        line.put((time.time() + one_way, b""))

    def give(line, sink):
        try:
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.time()))
                if not data:
                    return sink.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)
        except OSError:
            pass

    def accept():
        while True:
            near = door.accept()[0]
            try:
                other = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for source, sink in (near, other), (other, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                spawn(take, source, line)
                spawn(give, line, sink)

    spawn(accept)
    return f"{host}:17302"


def listener(host, port):
    """A web server that is no peer. It answers 503, and gives the list of the tokens that it is sent."""
    seen = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if bearer := self.headers.get("Authorization"):
                seen.append(bearer.split()[-1])
            self.send_response(503)
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_POST = do_GET

        def log_message(self, *_):
            pass

    door = http.server.ThreadingHTTPServer((host, port), Handler)
    threading.Thread(target=door.serve_forever, daemon=True).start()
    return seen
