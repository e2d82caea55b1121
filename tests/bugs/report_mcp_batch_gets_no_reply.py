"""`retract mcp` agrees to MCP 2025-03-26, in which a server must take batches. It answers one with an error that has no ID, so neither call ever gets a reply."""

# open: mcp-batch

import json
import select
import subprocess

from _peers import KIDS, R
from _user import Cases, Firm, give_up


def start(*command, **more):
    KIDS.append(subprocess.Popen(command, stderr=subprocess.DEVNULL, **more))
    return KIDS[-1]


firm, cases = Firm(), Cases()
server = start(
    R, "mcp", "--url", firm.urls[0], "--token", firm.agent, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
)


def send(message):
    server.stdin.write(json.dumps(message).encode() + b"\n")


def line():
    return json.loads(server.stdout.readline()) if select.select([server.stdout], [], [], 5)[0] else None


send(
    {
        "jsonrpc": "2.0",
        "id": 0,
        "method": "initialize",
        "params": {"protocolVersion": "2025-03-26", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}},
    }
)
agreed = (line() or give_up("no MCP server"))["result"]["protocolVersion"]
send({"jsonrpc": "2.0", "method": "notifications/initialized"})
send([{"jsonrpc": "2.0", "id": n, "method": "ping"} for n in [1, 2]])
replies = [each for got in iter(line, None) for each in (got if isinstance(got, list) else [got])]
cases.check(
    agreed, replies, agreed != "2025-03-26" or {reply.get("id") for reply in replies if "result" in reply} == {1, 2}
)
cases.end()
