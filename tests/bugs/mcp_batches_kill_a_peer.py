"""One agent sends `/mcp` 24 batches of 70 kB at once, each of 1,000 `tools/list`. Each holds over 200 MiB, and a peer with 2 GiB dies.
In the control as many callers send their messages singly."""

# needs: release, memory

import json
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from _peers import call, token, up, verdict

PEER, AGENT = up()[0], token("bot", "agent")
BATCH = [{"jsonrpc": "2.0", "id": n, "method": "tools/list", "params": {}} for n in range(1000)]
HEADERS = {
    "Authorization": "Bearer " + AGENT,
    "Accept": "application/json, text/event-stream",
    "Content-Type": "application/json",
}


def post(body):
    try:
        with urlopen(Request(PEER["url"] + "/mcp", json.dumps(body).encode(), HEADERS), timeout=200) as reply:
            reply.read()
            return reply.status
    except HTTPError as error:
        return error.code
    except (OSError, HTTPException):
        return 0


def survives(bodies):
    print(set(ThreadPoolExecutor(24).map(post, bodies)), health := call(PEER, "", "/health"))
    return health[0] == 200


if not survives(BATCH * 3):
    print("setup failed: the control")
    raise SystemExit(2)
verdict(not survives([BATCH] * 24))
