"""A `retract mcp` that outlives its local cluster sends its token to whoever has the ports by then."""

import json
import subprocess

from _cluster import health
from _network import listener
from _peers import KIDS, TMP, R, end, need, until, up

first = up()[0]
cluster = KIDS[-1]
mcp = subprocess.Popen([R, "mcp", "--dir", TMP], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
KIDS.append(mcp)


def ask(method, **params):
    mcp.stdin.write(json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode() + b"\n")
    return json.loads(mcp.stdout.readline())["result"]


ask("initialize", protocolVersion="2025-06-18", capabilities={}, clientInfo={"name": "test", "version": "1"})
mcp.stdin.write(b'{"jsonrpc":"2.0","method":"notifications/initialized"}\n')
need(not ask("tools/call", name="list_documents", arguments={})["isError"], "no list")
cluster.kill()
cluster.wait()
need(until(lambda: not health(first).get("peers"), 20), "the peer runs on")
seen = listener("127.0.0.1", int(first["url"].rsplit(":", 1)[1]))
print(ask("tools/call", name="list_documents", arguments={})["structuredContent"])
end("another program on the port was sent a token" if seen else "")
