"""A proxy passes a write on, and puts its own page in the place of the peer's answer, as a filter of content does. The write is
saved. The Python client's error is not `uncertain`.

`--control` has the proxy answer 502 with that page."""

import http.client
import http.server
import sys
import threading

from _peers import NET, ok
from _user import Cases, Firm, give_up, python_client

firm, cases, retract = Firm(), Cases(), python_client()


class Filter(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        peer = http.client.HTTPConnection(firm.urls[0][7:])
        peer.request(self.command, self.path, self.rfile.read(int(self.headers["Content-Length"] or 0)), self.headers)
        answer = peer.getresponse()
        status, body = answer.status, answer.read()
        if self.command == "POST":
            status, body = 502 if "--control" in sys.argv else 403, b"<html>This response was blocked</html>"
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST

    def log_message(self, *_):
        pass


proxy = http.server.ThreadingHTTPServer((NET + "1", 0), Filter)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
url, doc = "http://%s:%d" % proxy.server_address, firm.new("Pay within 30 days.\n")
made = lambda: len(ok(firm.peer, firm.lawyer, doc + "/comments")["comments"])
try:
    retract.Client(url, firm.lawyer, patience=2).document(doc[6:]).comment("30 days", "Too short")
    give_up("the call succeeded")
except retract.RetractError as error:
    cases.check(f"Python, with {made()} made", (error, error.uncertain), error.uncertain or not made())
cases.end()
