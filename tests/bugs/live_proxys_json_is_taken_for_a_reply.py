"""The Python client takes a proxy's sign-in answer for a peer's reply, if that is JSON with status 200."""

import http.server
import sys
import threading

from _cluster import cluster
from _network import HOST
from _peers import ROOT, give_up, new, token, verdict

sys.path.insert(0, str(ROOT / "clients/python/src"))
import retract

peer, ada = cluster(3, relayed=False)[0], token("ada")
doc = new(peer, ada, "Pay within 30 days.\n")[0].split("/")[-1]


class SignIn(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(200)
        self.send_header("Content-Length", len(self.page))
        self.end_headers()
        self.wfile.write(self.page)

    do_POST = do_GET

    def log_message(self, *_):
        pass


threading.Thread(target=http.server.ThreadingHTTPServer((HOST, 7950), SignIn).serve_forever, daemon=True).start()
CALLS = {
    "read": lambda client: client.document(doc).read().text,
    "search": lambda client: client.document(doc).search("days").matches,
    "rename": lambda client: client.document(doc).rename("Fees").saved,
    "create": lambda client: client.create("Terms", "None yet."),
}


def failures(page):
    """Each call begins at the proxy, and has a peer as its second URL."""
    SignIn.page, failed = page, []
    for name, make in CALLS.items():
        try:
            if not make(retract.Client([f"http://{HOST}:7950", peer["url"]], ada)):
                failed.append((name, "an empty result"))
        except Exception as error:  # noqa: BLE001
            failed.append((name, repr(error)[:80]))
    print(page, failed)
    return failed


if failures(b"<html>Sign in</html>"):
    give_up("the calls did not get past a page")
verdict(failures(b'{"signed_in": false, "sign_in_at": "/login"}'))
