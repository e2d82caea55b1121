"""After the steps for a leaked key, clients send their new tokens to the peer that joined with the old key."""

from _cluster import ADA, init, ready, safe, server, servers, start, terminate
from _network import listener
from _peers import NET, end, need, new, token
from _user import Mcp

P = servers()
docs = [new(P[0], ADA, "Pay in 30 days.")[0] for _ in range(24)]
seen = listener(NET + "50", 17301)
stranger = server(4)
start([stranger], P, "--url", f"http://{NET}50:17301")
ready(stranger)
safe(P[0], 4)
terminate(stranger, *P)
key = init("new.key")
ops = token("ops", "admin", key=key)
for p in P:
    p["key"] = key
start(P, P)
ready(*P)
clients = [(Mcp([P[0].url], ops), D) for D in docs]
read = lambda client, D: "30 days" in str(client.ask("tools/call", {"name": "read", "arguments": {"doc": D[6:]}}))
need(all(read(*each) for each in clients), "no reads with the new key")
terminate(P[0])
reads = [read(*each) for each in clients]
works = all(reads)  # One server is restarted.
print(f"reads go on: {works}. The new admin's token reached the stranger's address {seen.count(ops)} times.")
end(
    "the holder of the old key has a new admin's token"
    if ops in seen
    else ""
    if works
    else "the client no longer fails over"
)
