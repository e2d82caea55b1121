"""A real cluster for the tests in this folder."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

BINARY = os.environ.get("RETRACT_BIN", str(Path(__file__).parent.parent / "target/debug/retract"))


@dataclass
class Cluster:
    key_file: str
    urls: list[str]
    pids: list[int]

    def token(self, author: str, kind: str = "person", *limits: str) -> str:
        command = [BINARY, "token", "--key", self.key_file, "--author", author, "--kind", kind, *limits]
        return subprocess.check_output(command, text=True).strip()

    def command(self, author: str, *arguments: str, stdin: str = "") -> str:
        """What a client command prints when this person runs it."""
        connection = ["--url", self.urls[-1], "--token", self.token(author)]
        return subprocess.check_output([BINARY, *arguments, *connection], input=stdin, encoding="utf-8")

    def freeze(self, first: int = 0) -> None:
        """Stops the peers from `first` on. A process's threads run on for a moment after the signal, so this waits for them."""
        for pid in self.pids[first:]:
            os.kill(pid, signal.SIGSTOP)
        for pid in self.pids[first:]:
            for thread in Path(f"/proc/{pid}/task").glob("*/status"):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    while "State:\tT" not in thread.read_text():
                        time.sleep(0.001)


def is_taken(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def first_ports() -> Iterator[int]:
    """Each begins three ports that the system never hands out, so that no other test's peer answers for a dead one.

    A process owns a block of 100 while it holds the UDP port of its first number, as in the other languages' tests.
    """
    with contextlib.ExitStack() as claims:
        for block in range(20_000, 32_000, 100):
            try:
                claims.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", block))
            except OSError:
                continue
            for first in range(block, block + 98, 3):
                if not any(map(is_taken, range(first, first + 3))):
                    yield first


PORTS = first_ports()


@contextlib.contextmanager
def running(folder: Path) -> Iterator[Cluster]:
    """Three peers, started by `retract up`."""
    port = str(next(PORTS))
    up = subprocess.Popen([BINARY, "up", "--dir", folder, "--peers", "3", "--port", port], stdout=subprocess.DEVNULL)
    pids = []
    try:
        while not (folder / "cluster.json").exists():
            assert up.poll() is None, "the cluster did not start"
            time.sleep(0.01)
        file = json.loads((folder / "cluster.json").read_text())
        pids = [peer["pid"] for peer in file["peers"]]
        yield Cluster(file["key_file"], [peer["url"] for peer in file["peers"]], pids)
    finally:
        # A peer that a test paused could not stop.
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        up.terminate()
        up.wait()


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with running(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"
