"""On a laptop, lists and sweeps use its owner's rights and not the token's: they show restricted titles, and miss
documents.
"""

from _cluster import laptop, ready, servers, start
from _peers import call, new, ok, token, verdict
from _probes import text

peers = servers()
ada, bob, agent, admin = token("ada"), token("bob"), token("drafter", "agent"), token("ops", "admin")
new(peers[0], ada, "open", title="Open to all")
new(peers[0], ada, "secret", title="Takeover of Acme", authors=["ada"])
ok(peers[0], agent, "/me")
bobs, _ = new(peers[0], bob, "Pay within 30 days.", title="Bob's terms", authors=["bob", "drafter"])
ok(peers[0], agent, bobs + "/edits", {"edits": [{"find": "30", "replace": "90"}]})
own, _ = laptop(4, "ada")
start([own], peers[:1])
ready(own)
bad = False
for path in ("/docs", "/docs?q=acme"):
    there, here = (ok(p, agent, path) for p in (peers[0], own))
    titles = lambda reply: sorted(d["title"] for d in reply["docs"])
    print(
        f"the agent's GET {path}: on a server {titles(there)}, on Ada's laptop {titles(here)}, unreachable {here['unreachable']}"
    )
    bad |= "Takeover of Acme" in titles(here) or (titles(here) != titles(there) and not here["unreachable"])
status, sweep = call(own, admin, "/sweeps", {"author": "drafter"})
now = text(peers[0], bob, bobs)
print(
    "an admin's sweep on the laptop:",
    status,
    {k: sweep.get(k) for k in ("complete", "docs", "unreachable")},
    "and the text is",
    repr(now),
)
verdict(bad or bool(sweep.get("complete") and "90" in now) or "Open to all" not in str(ok(own, ada, "/docs")))
