"""Colleagues' clients send their tokens, an admin's too, to whatever --url a laptop that pinned the document has named."""

import time

from _cluster import ADA, ADMIN, cli, health, laptop, safe, servers, start, terminate
from _network import listener
from _peers import NET, end, need, new, until
from _user import Mcp

P = servers()
seen = listener(NET + "50", 17301)
D, _ = new(P[0], ADA, "Pay in 30 days.")
L, eve = laptop(9, "eve")
start([L], P[:1], "--url", f"http://{NET}50:17301")
if until(lambda: health(L).get("ready"), 10):
    print(cli(L, eve, "pin", D[6:]).stdout.strip())
safe(P[0], 3)
client = Mcp([P[0].url], ADMIN)
READ = "tools/call", {"name": "read", "arguments": {"doc": D[6:]}}
need("30 days" in str(client.ask(*READ)), "no read")
terminate(P[0])
fails_over = "30 days" in str(client.ask(*READ))
terminate(*P[1:])
client.ask(*READ, seconds=0)
time.sleep(3)  # As in step 2 of an upgrade.
print(f"fails over to a server: {fails_over}. The admin's token reached Eve's address {seen.count(ADMIN)} times.")
end("Eve has an admin's token" if ADMIN in seen else "" if fails_over else "the client no longer fails over")
