"""A real cluster of three peers, and a relay that loses answers."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
import urllib3

BINARY = os.environ.get("RETRACT_BIN", str(Path(__file__).parents[3] / "target/debug/retract"))


@dataclass
class Cluster:
    key_file: str
    urls: list[str]
    pids: list[int]

    def token(self, author: str, kind: str) -> str:
        command = [BINARY, "token", "--key", self.key_file, "--author", author, "--kind", kind]
        return subprocess.check_output(command, text=True)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    up = subprocess.Popen([BINARY, "up", "--dir", tmp_path, "--peers", "3", "--port", "0"], stdout=subprocess.DEVNULL)
    pids = []
    try:
        while not (tmp_path / "cluster.json").exists():
            assert up.poll() is None, "the cluster did not start"
            time.sleep(0.01)
        file = json.loads((tmp_path / "cluster.json").read_text())
        pids = [peer["pid"] for peer in file["peers"]]
        yield Cluster(file["key_file"], [peer["url"] for peer in file["peers"]], pids)
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        up.terminate()
        up.wait()


@dataclass
class Relay:
    url: str = ""
    lost: int = 0


@pytest.fixture
def relay(cluster: Cluster) -> Iterator[Relay]:
    """Passes writes on to the first peer. Once that has saved an edit, it hangs up instead of answering."""
    state = Relay()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            headers = {name: self.headers[name] for name in ("Authorization", "Content-Type")}
            reply = urllib3.request("POST", cluster.urls[0] + self.path, body=body, headers=headers)
            if self.path.endswith("/edits"):
                state.lost += reply.status == 200
                return
            self.send_response(reply.status)
            self.end_headers()
            self.wfile.write(reply.data)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        state.url = f"http://127.0.0.1:{server.server_port}"
        yield state
        server.shutdown()
