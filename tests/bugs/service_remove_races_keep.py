"""Two reviewers settle one place at once with `remove` and `keep`, and the text ends as neither chose."""

from _cluster import cluster, cut, heal, text
from _peers import confirmed, new, ok, token, verdict

a, b, c = peers = cluster(3)
ada, lee, bot = token("ada"), token("lee"), token("bot", "agent")
doc, _ = new(a, ada, "Pay within 30 days of the invoice date.")
rewrite = {"edits": [{"find": "the invoice date", "replace": "receipt of a correct invoice"}]}
run = ok(a, bot, doc + "/edits", rewrite)["run"]
ok(a, lee, doc + "/edits", {"edits": [{"find": "correct", "replace": "valid"}]})
reply = ok(a, ada, doc + "/reverts", {"run": run})
for peer in peers:
    ok(peer, ada, f"{doc}?after={reply['version']}")
path = f"{doc}/places/{reply['spots'][0]['ids'][0]}/settle"
cut([a], [b, c])
versions = [
    confirmed(peer, who, path, {"action": action, "whole_spot": True, "wait_ms": 0})["version"]
    for peer, who, action in ((a, ada, "remove"), (b, lee, "keep"))
]
chosen = [text(a, doc), text(b, doc)]
heal()
for version in versions:
    ok(c, ada, f"{doc}?after={version}&wait_ms=30000")
end = text(c, doc)
print(f"chosen {chosen}, and it reads {end!r}")
verdict(end not in chosen)
