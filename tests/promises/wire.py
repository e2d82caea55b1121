"""HTTP, the live socket and the record."""

import base64
import hashlib
import http.client
import json
import os
import select
import socket
import struct
import threading
import time
from typing import Any

Json = dict[str, Any]

now = time.monotonic  # One clock for all processes


class Record:
    """Appends events to a file of JSON lines. A long text is written once, and then named by its hash."""

    def __init__(self, path: str) -> None:
        self.texts: set[str]
        self.file, self.lock, self.texts = open(path, "a", buffering=1), threading.Lock(), set()  # noqa: SIM115

    def __call__(self, **event: Any) -> None:
        line = json.dumps(event, separators=(",", ":")) + "\n"
        with self.lock:
            self.file.write(line)

    def without_text(self, value: Any) -> Any:
        if not isinstance(value, dict) or len(value.get("text") or "") < 400:
            return value
        name = hashlib.sha1(value["text"].encode()).hexdigest()
        if name not in self.texts:
            self.texts.add(name)
            self(e="text", name=name, text=value["text"])
        return {**value, "text": None, "text_name": name}


def request(
    address: tuple[str, int], token: str, method: str, path: str, body: Json | None, timeout: float
) -> tuple[int, Json]:
    """Gives the status and the reply. The status is -1 if nothing was sent, and 0 if nothing came back."""
    c = http.client.HTTPConnection(*address, timeout=timeout)
    try:
        try:
            c.connect()
        except OSError:
            return -1, {}
        c.request(
            method, "/v1" + path, None if body is None else json.dumps(body), {"Authorization": "Bearer " + token}
        )
        r = c.getresponse()
        return r.status, json.loads(r.read() or "{}")
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        c.close()


class Socket:
    """As much of a WebSocket client as the live socket needs. Any failure is an OSError."""

    def __init__(self, address: tuple[str, int], path: str) -> None:
        self.s, self.buffer, self.parts = socket.create_connection(address, 2), b"", b""
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.s.sendall(
            (
                f"GET /v1{path} HTTP/1.1\r\nHost: {address[0]}:{address[1]}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\nSec-WebSocket-Version: 13\r\n\r\n"
            ).encode()
        )
        while b"\r\n\r\n" not in self.buffer:
            self.fill()
        head, self.buffer = self.buffer.split(b"\r\n\r\n", 1)
        if b" 101" not in head[:15]:
            raise OSError("refused")

    def fill(self) -> None:
        data = self.s.recv(1 << 18)
        if not data:
            raise OSError("closed")
        self.buffer += data

    def frame(self, kind: int, data: bytes) -> None:
        n = len(data)
        size = (
            bytes([128 | n])
            if n < 126
            else b"\xfe" + struct.pack(">H", n)
            if n < 65536
            else b"\xff" + struct.pack(">Q", n)
        )
        self.s.sendall(bytes([128 | kind]) + size + bytes(4) + data)  # A mask of zeros

    def send(self, messages: list[Json]) -> None:
        self.frame(1, "\n".join(map(json.dumps, messages)).encode())

    def receive(self, wait: float) -> list[Json]:
        if select.select([self.s], [], [], wait)[0]:
            self.fill()
        messages: list[Json] = []
        while len(self.buffer) >= 2:
            b = self.buffer
            start = {126: 4, 127: 10}.get(b[1], 2)
            n = b[1] if start == 2 else int.from_bytes(b[2:start], "big")
            if len(b) < start or len(b) < start + n:
                break
            kind, data, self.buffer = b[0] & 15, b[start : start + n], b[start + n :]
            if kind == 8 and not messages:
                raise OSError("closed")
            if kind == 9:
                self.frame(10, data)
            if kind < 2:
                self.parts += data
                if b[0] & 128:
                    messages, self.parts = messages + [json.loads(x) for x in self.parts.splitlines() if x], b""
        return messages
