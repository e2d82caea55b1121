"""When a reply is lost and the retry fails in another way, the clients report a plain failure, or "Nothing was
changed", for a write that was made.
"""

# needs: time

import http.client
import http.server
import json
import subprocess
import threading

from _peers import R, give_up
from _user import Cases, Firm, Mcp, python_client, quote

retract = python_client()
firm, cases = Firm(), Cases()


def proxy(ending, afterwards):
    """Passes calls on. It drops the reply to the first write whose path ends so. Then it stops listening, or serves a sign-in page."""
    lost = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if lost:
                status, data = 200, b"<html>Sign in</html>"
            else:
                far = http.client.HTTPConnection(firm.urls[0][7:])
                far.request(self.command, self.path, body, {"Authorization": self.headers.get("Authorization", "")})
                reply = far.getresponse()
                status, data = reply.status, reply.read()
                for url in firm.urls:
                    data = data.replace(url.encode(), own.encode())  # The peers are known only by the proxy's address.
                is_write = self.command == "POST" and not json.loads(body).get("dry_run")
                if is_write and self.path.split("?")[0].endswith(ending):
                    lost.append(1)
                    if afterwards == "gone":
                        server.shutdown()
                        server.socket.close()
                    return
            self.send_response(status)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_POST = do_GET

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    own = "http://127.0.0.1:%d" % server.server_port
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return own


ADD = ("Pay now.", "Pay now. No set-off.")
made = lambda doc: "set-off" in firm.text(doc) or give_up("the write was not made")
doc = firm.new("Pay now.\n")
done = subprocess.run(
    [R, "edit", doc[6:], *ADD, "--url", proxy("/edits", "gone"), "--token", firm.lawyer],
    check=False,
    capture_output=True,
    text=True,
)
made(doc)
cases.check("the command line", (done.returncode, done.stderr), done.returncode != 1 or "may have" in done.stderr)
doc = firm.new("Pay now.\n")
mcp = Mcp([proxy("/edits", "page")], firm.agent)
reply = mcp.tool("edit", doc, run=mcp.run(doc), edits=[quote(*ADD)])
made(doc)
cases.check("MCP", reply, "Nothing was changed" not in reply.get("next", ""))
doc = firm.new("Pay now.\n")
run = retract.Client(proxy("/edits", "page"), firm.agent, patience=3).document(doc[6:]).run("x")
try:
    run.replace(*ADD)
    give_up("the call did not fail")
except retract.RetractError as error:
    made(doc)
    cases.check("Python's `uncertain`", (error.uncertain, str(error)), error.uncertain)
cases.end()
