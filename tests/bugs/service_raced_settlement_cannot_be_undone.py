"""When two peers take one keyed settlement, its undo answers `restored` and leaves the lawyer's words deleted."""

import time

from _peers import new, ok, token, up, verdict
from _probes import at_once, text

a, b, c = up()
ada, ben, agent = token("ada"), token("ben"), token("drafter", "agent")


def case(peers):
    doc, _ = new(a, ada, "Pay within 30 days.")
    run = ok(a, agent, doc + "/edits", {"edits": [{"find": "30 days", "replace": "2 months"}]})["run"]
    ok(a, ben, doc + "/edits", {"edits": [{"find": "2", "replace": "3"}]})
    version = ok(a, ada, doc + "/reverts", {"run": run})["version"]
    place = ok(b, ada, f"{doc}/places?after={version}")["spots"][0]["ids"][0]
    before = text(a, ada, doc)
    replies = at_once(
        [
            (
                p,
                ada,
                f"{doc}/places/{place}/settle",
                {"action": "restore", "whole_spot": True, "key": "k", "previewed": version},
            )
            for p in peers
        ]
    )
    time.sleep(0.5)
    if any(status != 200 for status, _ in replies):
        return None
    settled = text(a, ada, doc)
    undo = ok(a, ada, f"{doc}/reverts/{replies[0][1]['revert']}/undo", {})
    return len({r["revert"] for _, r in replies}), before, settled, undo["state"], undo["changed"], text(a, ada, doc)


results = [case([a])] + [case([a, b]) for _ in range(8)]
for result in sorted(set(filter(None, results))):
    print("copies: %d; %r -> settled %r -> undo: %s, changed %s, %r" % result)
verdict(not results[0] or any(r[1] != r[5] or r[1] == r[2] for r in results if r))
