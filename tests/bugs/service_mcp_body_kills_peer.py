"""/mcp has no limit on JSON values, so one body under 32 MiB from a read-only token holds the loop for seconds and
takes over 2 GiB.
"""

# needs: release, memory

import http.client

from _peers import new, token, up, verdict
from _probes import Watch, address

p = up()[0]
reader = token("search", "agent", "--read-only")
new(p, token("ada"), "Terms", title="Fees")


def mcp(arguments):
    c = http.client.HTTPConnection(*address(p), timeout=50)
    body = (
        '{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"list_documents","arguments":'
        + arguments
        + "}}"
    )
    try:
        c.request(
            "POST",
            "/mcp",
            body,
            {
                "Authorization": "Bearer " + reader,
                "Content-Type": "application/json",
                "Accept": "application/json, text/event-stream",
            },
        )
        r = c.getresponse()
        return r.status, r.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)


with Watch(p) as watch:
    status = mcp('{"title":[' + ",".join("0" * 16_000_000) + "]}")[0]
print("status", status, ";", watch)
verdict(watch.died or watch.work > 1 or "Fees" not in mcp("{}")[1])
