"""The redline of a run that wrote and deleted 45 million characters takes over 2 GiB, and one forwarded GET kills every
replica.
"""

# needs: release, memory

from _peers import call, new, ok, token, up, verdict
from _probes import alive, homes, mib, text

peers = up(4)
ada, agent = token("ada"), token("drafter", "agent")
doc, version = new(peers[0], ada, "Terms")
held, (other,) = homes(peers, ada, doc)
run = ok(held[0], agent, doc + "/runs", {"label": "Five drafts"})["run"]
for draft in range(5):
    words = "".join(
        f"Draft {draft} says that fee {n} is due within {draft}{n % 90} days of the notice.\n" for n in range(140_000)
    )[:9_000_000]
    for edit in ({"at": 0, "insert": words}, {"at": 0, "delete": len(words)}):
        version = ok(held[0], agent, doc + "/edits", {"run": run, "base": version, "edits": [edit], "wait_ms": 60_000})[
            "version"
        ]
for p in held:
    ok(p, ada, f"{doc}?after={version}&wait_ms=30000")
print("the text is", repr(text(other, ada, doc)), "and the replicas have taken", [mib(p) for p in held], "MiB")
status, reply = call(other, ada, f"{doc}/runs/{run}/passages")
living = [alive(p) for p in held]
print("the redline:", status, str(reply)[:150], "; replicas alive:", living)
verdict(not all(living) or status not in (200, 413) or text(other, ada, doc) != "Terms")
