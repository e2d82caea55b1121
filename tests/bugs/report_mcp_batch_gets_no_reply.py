"""`retract mcp` agrees to MCP 2025-03-26, in which a server must take batches. It answers one with an error that has no ID, so neither call ever gets a reply."""

import json
import select
import subprocess
from urllib.request import Request, urlopen

from _peers import KIDS, R, give_up
from _user import Cases, Firm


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
    return json.loads(server.stdout.readline()) if select.select([server.stdout], [], [], 60)[0] else None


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
BATCH = [
    {"jsonrpc": "2.0", "id": 1, "method": "ping"},
    {"jsonrpc": "2.0", "method": "notifications/roots/list_changed"},
    {"jsonrpc": "2.0", "id": "b", "method": "tools/call", "params": {"name": "list_documents", "arguments": {}}},
    {"jsonrpc": "2.0", "id": 3},
]
HEADERS = {
    "Authorization": "Bearer " + firm.agent,
    "Accept": "application/json, text/event-stream",
    "Content-Type": "application/json",
}
send(BATCH)
over_http = json.load(urlopen(Request(firm.urls[0] + "/mcp", json.dumps(BATCH).encode(), HEADERS), timeout=60))
for name, replies in (("standard input", line()), ("HTTP", over_http)):
    outcomes = isinstance(replies, list) and {reply["id"]: "result" in reply for reply in replies}
    cases.check(f"{agreed} over {name}", outcomes, outcomes == {1: True, "b": True, 3: False})
send([BATCH[1]])
send([])
refusal = line()
cases.check("notices get no answer, and an empty batch an error", refusal, "error" in (refusal or ()))
cases.end()
