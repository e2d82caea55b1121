"""Two agents made the same revert, and each is swept on one side of a partition. The resumed sweeps leave it standing."""

from _cluster import cluster, cut, heal, settle, text
from _peers import new, ok, token, verdict, wait_for

P = cluster(3)
ADA = token("ada")
doc, _ = new(P[0], ADA, "Pay within 30 days.")
run = ok(P[0], ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
for agent in "bot", "bot2":
    ok(P[0], token(agent, "agent", "--reviewer"), doc + "/reverts", {"run": run})
settle(P)
cut(P[:2], P[2:])
sweeps = [
    (peer, ok(peer, ADA, "/sweeps", {"author": agent})["sweep"]) for peer, agent in [(P[0], "bot"), (P[2], "bot2")]
]
heal()
settle(P)


def resume(peer, name):
    wait_for(lambda: ok(peer, ADA, f"/sweeps/{name}/resume", {})["complete"], 60, "a sweep did not complete")
    settle(P)


for sweep in sweeps:
    resume(*sweep)
swept = {text(peer, doc) for peer in P}
ok(P[0], ADA, f"/sweeps/{sweeps[0][1]}/undo", {})
settle(P)
undone = {text(peer, doc) for peer in P}
print(swept, undone)
verdict((swept, undone) != ({"Pay within 60 days."}, {"Pay within 30 days."}))
