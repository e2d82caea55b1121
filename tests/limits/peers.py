"""Three real peers under a cap on their memory, and plain clients of them."""

from __future__ import annotations

import contextlib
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
from collections.abc import Iterator
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any, NamedTuple

CAP_BYTES = 2 << 30
PEERS = 3
Address = tuple[str, int]


def _own_addresses(first_port: int) -> list[Address]:
    """One for each peer, on a loopback address that is this process's alone, so that trials can run side by side."""
    host = str(IPv4Address("127.1.0.0") + os.getpid())
    return [(host, first_port + index) for index in range(PEERS)]


class Client:
    def __init__(self, address: Address, token: str) -> None:
        self.address, self.token = address, token
        self._connection = http.client.HTTPConnection(*address, timeout=120)
        self._used = time.monotonic()
        self.calls: set[str] = set()

    def copy(self) -> Client:
        """For another thread."""
        return Client(self.address, self.token)

    def send(self, path: str, body: Any = None) -> tuple[int, Any]:
        """A GET without a body, or else a POST. It waits out a peer that asks it to slow down."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body, ensure_ascii=False).encode()
        # A peer hangs up on a connection that has been idle for two minutes.
        if time.monotonic() - self._used > 60:
            self._connection.close()
        self._used = time.monotonic()
        method = "GET" if body is None else "POST"
        self.calls.add(f"{method} {path.partition('?')[0]}")
        while True:
            headers = {"Authorization": f"Bearer {self.token}"}
            self._connection.request(method, path, data, headers)
            response = self._connection.getresponse()
            reply = json.loads(response.read())
            if response.status not in (429, 503):
                return response.status, reply
            self._connection.close()
            time.sleep(0.3)

    def call(self, path: str, body: Any = None, refusal: int | None = None) -> Any:
        status, reply = self.send(path, body)
        if (status != refusal) if refusal else (status >= 300):
            raise AssertionError(f"{path:.80}: {status} {reply!s:.200}")
        return reply

    def create(self, text: str, **more: Any) -> tuple[str, str]:
        """The new document's path and version."""
        created = self.call("/v1/docs", {"title": "Terms", "text": text, "wait_ms": 60_000, **more})
        return f"/v1/docs/{created['id']}", created["version"]

    def edit(self, doc: str, base: str | None, edits: list[Any], **more: Any) -> Any:
        return self.call(f"{doc}/edits", {"base": base, "edits": edits, "wait_ms": 60_000, **more})

    def live(self, doc: str, **hello: Any) -> Live:
        self.calls.add(f"GET {doc}/live")
        return Live(self, doc, hello)


class Live:
    """A live socket, which reads only when it is asked to."""

    def __init__(self, client: Client, doc: str, hello: dict[str, Any]) -> None:
        self._socket = socket.create_connection(client.address, timeout=120)
        self._incoming = self._socket.makefile("rb")
        fields = "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a2V5"
        self._socket.sendall(f"GET {doc}/live HTTP/1.1\r\nHost: peer\r\n{fields}\r\n\r\n".encode())
        while self._incoming.readline().strip():
            pass
        self.send(json.dumps({"hello": {"token": client.token, **hello}}))

    def send(self, frame: str) -> None:
        data = frame.encode()
        with contextlib.suppress(ConnectionError):
            # A mask of zeros leaves the text as it is.
            self._socket.sendall(struct.pack("!BBQI", 0x81, 0xFF, len(data), 0) + data)

    def messages(self) -> Iterator[dict[str, Any]]:
        with contextlib.suppress(ConnectionError):
            while len(head := self._incoming.read(2)) == 2 and head[0] == 0x81:
                size = (
                    head[1] if head[1] < 126 else int.from_bytes(self._incoming.read(2 if head[1] == 126 else 8), "big")
                )
                yield from map(json.loads, self._incoming.read(size).splitlines())

    def expect(self, *kinds: str) -> Any:
        found = next((message for message in self.messages() if message.keys() & {*kinds, "error"}), {})
        if not found.keys() & set(kinds):
            raise AssertionError(f"expected {kinds}, not {found!s:.200}")
        return next(iter(found.values()))


class Strain(NamedTuple):
    """The worst on any peer."""

    wait_s: float
    """For a health call."""
    work_s: float
    """The event loop's processor time during one such wait, which other programs on the machine hardly lengthen."""
    held_s: float
    """That work, or the wait less the time that the peer and the asker spent waiting for a core, if that is more."""
    peak_bytes: int | None
    """None if a peer died."""


class Cluster:
    """It asks each peer for its health all the time, to see how long the event loop is held."""

    def __init__(self, binary: str, folder: Path) -> None:
        self._binary, self._key = binary, str(folder / "key")
        self._addresses = _own_addresses(18400)
        subprocess.run([binary, "init", self._key], check=True, capture_output=True)
        subprocess.run([binary, "found", "--dir", str(folder / "0")], check=True, capture_output=True)
        links = [f"{host}:{port}" for host, port in _own_addresses(18300)]
        self._peers: list[subprocess.Popen[bytes]] = []
        for index, (host, port) in enumerate(self._addresses):
            where = ["--dir", str(folder / str(index)), "--machine", f"m{index}", "--join", links[0]]
            command = [binary, "peer", "--key", self._key, *where, "--listen", links[index], "--http", f"{host}:{port}"]
            quiet = subprocess.DEVNULL
            self._peers.append(subprocess.Popen(command, stdout=quiet, stderr=quiet, preexec_fn=_cap))  # noqa: PLW1509
        deadline = time.monotonic() + 60
        while not all(self._is_ready(address) for address in self._addresses):
            if time.monotonic() > deadline:
                self._kill()
                raise TimeoutError("the peers did not start")
            time.sleep(0.1)
        self.ada, self.ben, self.agent = self.client("ada"), self.client("ben"), self.client("drafter", "agent")

    def client(self, author: str, kind: str = "person", peer: int = 0) -> Client:
        command = [self._binary, "token", "--key", self._key, "--author", author, "--kind", kind]
        return Client(self._addresses[peer], subprocess.check_output(command, text=True).strip())

    def _is_ready(self, address: Address) -> bool:
        try:
            health = Client(address, "").call("/v1/health")
            return bool(health["ready"] and health["peers"] == PEERS)
        except OSError:
            return False

    def watch(self) -> None:
        """The asking is done by other processes, which this one's own work cannot hold up."""
        self._watchers = [
            subprocess.Popen(
                [sys.executable, __file__, host, str(port), str(peer.pid)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            for (host, port), peer in zip(self._addresses, self._peers, strict=True)
        ]

    def stop(self) -> Strain:
        seen = [map(float, watcher.communicate()[0].split()) for watcher in self._watchers]
        wait_s, work_s, held_s = map(max, zip(*seen, strict=True))
        peaks = [_peak_bytes(peer.pid) for peer in self._peers if peer.poll() is None]
        self._kill()
        return Strain(wait_s, work_s, held_s, max(peaks) if len(peaks) == PEERS else None)

    def _kill(self) -> None:
        for peer in self._peers:
            peer.kill()
            peer.wait()


def _cap() -> None:
    resource.setrlimit(resource.RLIMIT_DATA, (CAP_BYTES, CAP_BYTES))


def _peak_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def _ran_and_queued_s(task: Path) -> tuple[float, float]:
    """How long a thread has had a core, and how long it has waited for one."""
    ran, queued, _ = (task / "schedstat").read_text().split()
    return int(ran) / 1e9, int(queued) / 1e9


def _watch(address: Address, pid: int) -> None:
    """Once standard input ends, prints this peer's times, as in `Strain`."""
    reader = threading.Thread(target=open(0).read)  # noqa: SIM115
    reader.start()
    client, wait_s, work_s, held_s = Client(address, ""), 0.0, 0.0, 0.0
    with contextlib.suppress(OSError, http.client.HTTPException):
        loop = next(task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text() == "peer\n")

        def times_s() -> tuple[float, float]:
            worked, queued = _ran_and_queued_s(loop)
            return worked, queued + _ran_and_queued_s(Path("/proc/thread-self"))[1]

        while reader.is_alive():
            before, began = times_s(), time.monotonic()
            # A call that is never answered is a wait too.
            with contextlib.suppress(TimeoutError):
                client.call("/v1/health")
            waited, after = time.monotonic() - began, times_s()
            worked, queued = after[0] - before[0], after[1] - before[1]
            wait_s, work_s, held_s = max(wait_s, waited), max(work_s, worked), max(held_s, worked, waited - queued)
            time.sleep(0.005)
    print(wait_s, work_s, held_s, flush=True)


if __name__ == "__main__":
    _watch((sys.argv[1], int(sys.argv[2])), int(sys.argv[3]))
