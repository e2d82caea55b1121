"""A sweep, its dry run and its progress work out each report on the event loop, where the same revert's dry run uses
another thread.
"""

# needs: release

from _peers import new, ok, token, up, verdict
from _probes import Watch, text

p = up()[0]
ada, ben, agent, LINES = token("ada"), token("ben"), token("drafter", "agent"), 40_000
doc, version = new(p, ada, "Terms\n")
added = ok(
    p, agent, doc + "/edits", {"base": version, "edits": [{"at": 6, "insert": "The fees are due now.\n" * LINES}]}
)
ok(
    p,
    ben,
    doc + "/edits",
    {
        "base": added["version"],
        "edits": [{"at": 10 + 22 * n, "delete": 4, "insert": "sums"} for n in range(LINES)],
        "wait_ms": 60_000,
    },
)


def timed(name, path, body=None):
    with Watch(p) as watch:
        reply = ok(p, ada, path, body)
    print(f"{name}: {watch}")
    return watch.work, reply


timed("the revert's dry run", doc + "/reverts", {"run": added["run"], "dry_run": True})
dry, _ = timed("the sweep's dry run", "/sweeps", {"author": "drafter", "dry_run": True})
real, sweep = timed("the sweep", "/sweeps", {"author": "drafter", "wait_ms": 60_000})
verdict(max(dry, real, timed("its progress", "/sweeps/" + sweep["sweep"])[0]) > 1 or "are due" in text(p, ada, doc))
