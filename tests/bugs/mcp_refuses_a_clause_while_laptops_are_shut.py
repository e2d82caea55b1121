"""`/mcp` refuses an edit that names a clause, although every server is up and only two lawyers' laptops are shut."""

import json
import urllib.request

from _cluster import ADA, cli, laptop, ready, safe, servers, start, terminate
from _peers import end, need, ok, token, until

peers, bot = servers(), token("bot", "agent")
doc = ok(peers[0], ADA, "/docs", {"title": "t", "text": "1. Parties. Acme.\n\n2. Fees. Pay within 30 days.\n"})["id"]
replicas = lambda: ok(peers[0], ADA, f"/docs/{doc}")["replicas"]


def tool(name: str, **arguments: object) -> dict:
    body = {
        "jsonrpc": "2.0",
        "id": 1,
        "method": "tools/call",
        "params": {"name": name, "arguments": {"doc": doc, **arguments}},
    }
    headers = {
        "Authorization": "Bearer " + bot,
        "Content-Type": "application/json",
        "Accept": "application/json, text/event-stream",
    }
    return json.load(
        urllib.request.urlopen(urllib.request.Request(peers[0]["url"] + "/mcp", json.dumps(body).encode(), headers))
    )["result"]


laptops = []
for number, owner in ((8, "ada"), (9, "ben")):
    own, tok = laptop(number, owner)
    start([own], peers)
    ready(own)
    need(cli(own, tok, "pin", doc).returncode == 0, "the pin failed")
    laptops.append(own)
need(until(lambda: sum(it["in_touch"] for it in replicas()) == 5, 30), "the laptops are not listed")
terminate(*laptops)
need(until(lambda: sum(not it["in_touch"] for it in replicas()) == len(laptops), 30), "the laptops stay in touch")
safe(peers[0], 3)
run = ok(peers[0], bot, f"/docs/{doc}/runs", {"label": "Fees"})["run"]
reply = tool("edit", run=run, edits=[{"find": "30", "replace": "60", "clause": "2"}])
end(reply["content"][0]["text"] if reply.get("isError") else "")
