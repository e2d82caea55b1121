"""A sweep's first try may have been taken. Its retry reaches a cut-off server, which has no trace of it, and cannot tell later
work from earlier. It must not begin anew. The Python client and the command must say that they resend.
"""

import contextlib
import json
import subprocess
import threading
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from _cluster import cluster, cut, settle, text
from _peers import R, call, new, ok, token, verdict, wait_for
from _user import python_client

ADA, BOT = token("ada"), token("bot", "agent")
a, b, c = P = cluster()
doc, resent = new(a, ADA, "Pay in 30 days.")[0], {}
ok(a, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
settle(P)
cut([a], [b, c])
wait_for(lambda: ok(a, ADA, "/sweeps", {"author": "bot", "dry_run": True})["unreachable"], 60, "no cut")


class Proxy(BaseHTTPRequestHandler):
    """Leaves a first try in doubt, and passes the retry to the cut-off server. It ends the call with a refusal."""

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if (key := json.loads(body)["key"]) not in resent:
            resent[key] = None
            return self.answer(503, {"error": {"code": "unavailable", "message": "lost"}})
        try:
            urllib.request.urlopen(urllib.request.Request(a["url"] + self.path, body, dict(self.headers)))
        except urllib.error.HTTPError as refusal:
            resent[key] = (refusal.code, json.load(refusal)["error"].get("uncertain"))
        self.answer(400, {"error": {"code": "bad_request", "message": "enough"}})

    def do_GET(self) -> None:
        self.answer(*call(b, ADA, self.path.removeprefix("/v1")))

    def answer(self, code: int, reply: object) -> None:
        self.send_response(code)
        self.send_header("Content-Length", str(len(body := json.dumps(reply).encode())))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


proxy, retract = ThreadingHTTPServer(("127.0.0.1", 0), Proxy), python_client()
threading.Thread(target=proxy.serve_forever, daemon=True).start()
url = f"http://127.0.0.1:{proxy.server_port}"
with contextlib.suppress(retract.RetractError):
    retract.Client(url, ADA).sweep("bot")
subprocess.run([R, "sweep", "start", "bot", "--url", url, "--token", ADA], check=False, timeout=120)
print(resent, repr(now := text(a, doc + "?stale=true")))
verdict(list(resent.values()) != [(503, True)] * 2 or now != "Pay in 60 days.")
