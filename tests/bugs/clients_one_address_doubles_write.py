"""With one address for all peers, the Python client answers `cut_off` with `alone=true`, and sends that again while it is
unsaved. By then the proxy has chosen another peer, so one call takes effect twice."""
# needs: time

import http.client
import http.server
import threading
import time

from _cluster import Peer, cut, heal, settle
from _network import HOST
from _peers import call, give_up, token, wait_for
from _user import Cases, python_client

URL = f"http://{HOST}:8400"
peers = [Peer(f"m{n}") for n in range(3)]
for peer in peers:
    peer.join = peers
    peer.start("--url", URL)
settle(peers)
failures = dict.fromkeys(peers, 0)


def watch():
    while True:
        for it in peers:
            failures[it] = 0 if call(it, "", "/health")[1].get("ready") else failures[it] + 1
        time.sleep(1)


class Proxy(http.server.BaseHTTPRequestHandler):
    """As docs/proxies.md says, it asks `/v1/health`. It leaves a peer that is twice not ready, and repeats nothing."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        peer = next((it for it in peers if failures[it] < 2), peers[0])
        far = http.client.HTTPConnection(peer["url"][7:], timeout=60)
        far.request(self.command, self.path, body or None, dict(self.headers))
        reply = far.getresponse()
        data = reply.read()
        self.send_response(reply.status)
        for name, value in reply.getheaders():
            if name.lower().startswith("retract-"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(data))
        self.end_headers()
        self.wfile.write(data)

    do_POST = do_GET

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer((HOST, 8400), Proxy)
server.handle_error = lambda *_: None
for work in (server.serve_forever, watch):
    threading.Thread(target=work, daemon=True).start()
retract, cases = python_client(), Cases()
client = retract.Client(URL, token("Rae"))


def attempt(work):
    try:
        return work()
    except retract.RetractError as error:
        return error


def story(write, is_cut):
    doc = client.create("Terms", "1. Fees. Buyer pays within 30 days.\n")
    settle(peers)
    wait_for(lambda: not any(failures.values()), 20, "the proxy has a peer down")
    if is_cut:
        cut(peers[:1], peers[1:])
    reply = attempt(lambda: write(doc))
    heal()
    settle(peers)
    made = [it.text for it in doc.comments()] + [it.name for it in doc.versions()]
    return (reply, made), len(made)


def comment(doc):
    return doc.comment("30 days", "Too short.")


def name(doc):
    return doc.name_version("Signed")


if any(story(write, False)[1] != 1 for write in (comment, name)):
    give_up("it fails without a cut")
for write in (comment, name):
    got, times = story(write, True)
    cases.check(write.__name__, got, times == 1)
cases.end()
