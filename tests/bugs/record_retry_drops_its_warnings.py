"""The retry of a keyed `add_clause` without `base` lacks the first receipt's `warnings` and `restyled`."""

from _cluster import cluster
from _peers import give_up, new, ok, token, verdict

peer, bot = cluster()[0], token("bot", "agent")


def trial(with_base):
    doc, base = new(
        peer, bot, "1. Fees. Pay in 30 days.\n\n2. Term. Two years.\n\n3. Law. Section 2 of the Act applies.\n"
    )
    body = {"edits": [{"add_clause": {"text": "Tax. None is due.", "before": "2"}}], "key": "k"}
    replies = [ok(peer, bot, doc + "/edits", {**body, "base": base} if with_base else body) for _ in range(2)]
    said = [(bool(r.get("restyled")), [w["kind"] for w in r.get("warnings", [])]) for r in replies]
    print(said)
    return said[0] != said[1]


if trial(with_base=True):
    give_up("the control failed")
verdict(trial(with_base=False))
