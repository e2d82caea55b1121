"""`retract mcp` exits if no peer answers as it starts. An agent's host that starts before `retract up`, or before the VPN, then has no tools until it is restarted."""

import json
import select
import subprocess

from _peers import KIDS, TMP, R
from _user import Cases


def start(*command, **more):
    KIDS.append(subprocess.Popen(command, stderr=subprocess.DEVNULL, **more))
    return KIDS[-1]


from _peers import up

server = start(R, "mcp", "--dir", TMP, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
cases = Cases()


def ask(method, params, **more):
    try:
        server.stdin.write(json.dumps({"jsonrpc": "2.0", "method": method, "params": params, **more}).encode() + b"\n")
    except BrokenPipeError:
        return None
    return (
        json.loads(server.stdout.readline() or "null")
        if more and select.select([server.stdout], [], [], 30)[0]
        else None
    )


reply = ask(
    "initialize",
    {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}},
    id=1,
)
ask("notifications/initialized", {})
cases.check("it answers while no cluster runs", bool(reply), reply and "result" in reply)
up()
reply = ask("tools/call", {"name": "list_documents", "arguments": {}}, id=2)
cases.check(
    "it works once one does",
    reply or f"exit status {server.poll()}",
    reply and reply.get("result", {}).get("isError") is False,
)
cases.end()
