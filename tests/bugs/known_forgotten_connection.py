"""A kept connection that the network has forgotten hangs the client's next call for 90 s, although its patience is 15 s
and every peer is well.
"""

# needs: time

import json
import select
import subprocess
import time

from _cluster import cluster
from _network import HOST, relay
from _peers import KIDS, R, give_up, new, token, verdict

peers = cluster(3, relayed=False)
bot = token("bot", "agent")
doc, _ = new(peers[0], bot, "Pay within 30 days.")
era = [0]
relay(
    7999, peers[0].port, lambda conn: lambda born=era[0]: born != era[0]
)  # a router that drops old connections' packets
mcp = subprocess.Popen(
    [R, "mcp", "--url", "http://{}:7999,{}".format(HOST, peers[1]["url"]), "--token", bot],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
)
KIDS.append(mcp)


def rpc(n, method, params, seconds):
    mcp.stdin.write(
        json.dumps({"jsonrpc": "2.0", "method": method, "params": params, **({"id": n} if n else {})}).encode() + b"\n"
    )
    mcp.stdin.flush()
    if n and select.select([mcp.stdout], [], [], seconds)[0]:
        return mcp.stdout.readline().decode()


rpc(
    1,
    "initialize",
    {"protocolVersion": "2025-11-25", "capabilities": {}, "clientInfo": {"name": "t", "version": "1"}},
    20,
)
rpc(None, "notifications/initialized", {}, 0)
read = {"name": "read", "arguments": {"doc": doc[6:]}}
"30 days" in (rpc(2, "tools/call", read, 20) or "") or give_up("the first read failed")
time.sleep(1)
era[0] += 1
began = time.time()
answer = rpc(3, "tools/call", read, 30)
print("the next read, after {:.0f} s: {}".format(time.time() - began, (answer or "no answer")[:150]))
mcp.kill()
verdict("30 days" not in (answer or ""))
