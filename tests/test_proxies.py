"""Clients behind the nginx example of deploy/, and behind a proxy of their own."""

import base64
import contextlib
import json
import os
import select
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import urllib3
from conftest import BINARY, Cluster
from retract import Client
from retract.pools import spares
from websockets.sync.client import connect

EXAMPLE = Path(__file__).parent.parent / "deploy/nginx.conf"
HEADINGS = [
    "Fees/Taxes",
    "And/or/else",
    "100% of what?",
    "Item #3",
    "Größe + 長さ",
    "a%2Fb",
    "See https://example.com/terms",
    "In / out",
    "Dated ../../2027",
]
TEXT = "".join(f"## {heading}\n\nBody {number}.\n\n" for number, heading in enumerate(HEADINGS))
# It leads to this machine, though no client takes it for that.
OUTSIDE = "0.0.0.0"


@dataclass
class Nginx:
    port: int
    certificate: str

    def url(self, host: str = "127.0.0.1") -> str:
        return f"https://{host}:{self.port}/retract"

    def command(self, url: str, token: str, *arguments: str) -> str:
        environment = {**os.environ, "SSL_CERT_FILE": self.certificate}
        return subprocess.check_output(
            [BINARY, *arguments, "--url", url, "--token", token], env=environment, encoding="utf-8"
        )


@pytest.fixture
def nginx(cluster: Cluster, tmp_path: Path) -> Iterator[Nginx]:
    certify = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout privkey.pem -out fullchain.pem"
    names = f"subjectAltName=IP:127.0.0.1,IP:{OUTSIDE}"
    subprocess.run([*certify.split(), "-addext", names], cwd=tmp_path, check=True, capture_output=True)
    # While this does not listen, nginx may take its port, but the system hands that to nobody.
    held = socket.socket()
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    held.bind(("127.0.0.1", 0))
    port = held.getsockname()[1]
    site = EXAMPLE.read_text().replace("listen 443", f"listen 127.0.0.1:{port}").replace("/etc/retract", str(tmp_path))
    site = site.replace("127.0.0.1:7400", cluster.urls[0].removeprefix("http://"))
    folders = "".join(f"{use}_temp_path {use};" for use in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    settings = f"daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {folders}\n{site} }}"
    (tmp_path / "nginx.conf").write_text(settings)
    with held, subprocess.Popen(["nginx", "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]) as process:
        try:
            while not (tmp_path / "pid").exists():
                assert process.poll() is None, "nginx did not start"
                time.sleep(0.01)
            yield Nginx(port, str(tmp_path / "fullchain.pem"))
        finally:
            process.kill()


def test_any_heading_is_found_through_nginx(cluster: Cluster, nginx: Nginx) -> None:
    token = cluster.token("ann")
    doc = Client(nginx.url(), token, ca_file=nginx.certificate).create("Terms", TEXT)
    for number, heading in enumerate(HEADINGS):
        assert f"Body {number}." in nginx.command(nginx.url(), token, "print", doc.id, "--clause", heading)
        assert f"Body {number}." in doc.clause(heading).text


def test_the_longest_search_passes_through_nginx(cluster: Cluster, nginx: Nginx) -> None:
    words = "契約" * 500
    doc = Client(nginx.url(), cluster.token("ann"), ca_file=nginx.certificate).create("Terms", words)
    assert len(doc.search(words).matches) == 1


def test_a_long_text_the_socket_mcp_and_the_metrics_pass_through_nginx(cluster: Cluster, nginx: Nginx) -> None:
    token, text = cluster.token("ann"), "Größe und Maße.\n" * 60_000
    doc = Client(nginx.url(), token, ca_file=nginx.certificate).create("Terms", text)
    assert doc.read().text == text
    trust = ssl.create_default_context(cafile=nginx.certificate)
    with connect(f"{nginx.url().replace('http', 'ws')}/v1/docs/{doc.id}/live", ssl=trust, proxy=None) as live:
        live.send(f'{{"hello": {{"token": "{token}", "write_only": true}}}}')
        assert "welcome" in str(live.recv())
    pool = urllib3.PoolManager(ca_certs=nginx.certificate)
    headers = {"Authorization": f"bearer {token}", "Accept": "application/json, text/event-stream"}
    call = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "list_documents", "arguments": {}}}
    assert b"Terms" in pool.request("POST", f"{nginx.url()}/mcp", json=call, headers=headers).data
    assert b"retract_documents 1" in pool.request("GET", f"{nginx.url()}/metrics", headers=headers).data


@contextlib.contextmanager
def proxy_to(port: int) -> Iterator[tuple[str, list[str]]]:
    """The address of a proxy whose every tunnel leads to this port, and the credentials that it has been shown."""
    shown: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_CONNECT(self) -> None:
            shown.append(base64.b64decode(self.headers["Proxy-Authorization"].split()[1]).decode())
            with socket.create_connection(("127.0.0.1", port)) as far, contextlib.suppress(ConnectionError):
                self.send_response(200)
                self.end_headers()
                other = {far: self.connection, self.connection: far}
                while data := (ready := select.select(list(other), [], [])[0][0]).recv(65536):
                    other[ready].sendall(data)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_port}", shown
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    ("host", "no_proxy", "is_used"), [(OUTSIDE, "", True), (OUTSIDE, OUTSIDE, False), ("127.0.0.1", "", False)]
)
def test_clients_heed_https_proxy(
    cluster: Cluster, nginx: Nginx, monkeypatch: pytest.MonkeyPatch, host: str, no_proxy: str, is_used: bool
) -> None:
    token, url, expected = cluster.token("ann"), nginx.url(host), {"ann:p@ss"} if is_used else set()
    with proxy_to(nginx.port) as (address, shown):
        for name, value in (("https_proxy", f"http://ann:p%40ss@{address}"), ("no_proxy", no_proxy)):
            monkeypatch.delenv(name, raising=False)
            monkeypatch.setenv(name.upper(), value)
        doc = Client(url, token, ca_file=nginx.certificate).create("Terms", "Pay.")
        assert set(shown) == expected
        shown.clear()
        assert "Pay." in nginx.command(url, token, "print", doc.id)
        assert set(shown) == expected


def test_no_proxy_is_read_as_in_the_other_clients() -> None:
    for case in json.loads((Path(__file__).parent.parent / "clients/no_proxy.json").read_text())["cases"]:
        assert [it for it in case["spares"] + case["misses"] if spares(it, case["url"])] == case["spares"]
