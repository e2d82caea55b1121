"""A few contested edits in a long line without spaces hold the event loop for seconds, at a dry run, a revert and each
GET /places.
"""

# needs: release

import base64
import random

from _peers import new, ok, token, up, verdict
from _probes import Watch

p = up()[0]
ada, ben, agent, rng, worst = token("ada"), token("ben"), token("drafter", "agent"), random.Random(1), 0
phrase = lambda: "".join(chr(0x4E00 + rng.randrange(3_000)) for _ in range(rng.randint(6, 20)))
chinese = "".join(f"{phrase()}，{phrase()}。" for _ in range(2_000))
for name, line, count in (
    ("Chinese sentences", chinese, 30),
    ("base64", base64.b64encode(rng.randbytes(150_000)).decode(), 20),
):
    doc, version = new(p, ada, f"1. Terms\n{line}\n")
    places = range(len(line), 100, -len(line) // count)
    edited = ok(
        p,
        agent,
        doc + "/edits",
        {
            "base": version,
            "edits": [{"at": at, "delete": 1, "insert": "甲" if line is chinese else "x"} for at in places],
        },
    )
    ok(
        p,
        ben,
        doc + "/edits",
        {"base": edited["version"], "edits": [{"at": at, "insert": "乙" if line is chinese else "y"} for at in places]},
    )
    for path, body in (
        ("/reverts", {"run": edited["run"], "dry_run": True}),
        ("/reverts", {"run": edited["run"]}),
        ("/places", None),
    ):
        with Watch(p) as watch:
            ok(p, ada, doc + path, body)
        print(
            f"{len(line)} characters of {name}, {len(places)} edits, {path} {'dry' * bool(body and 'dry_run' in body)}: {watch}"
        )
        worst = max(worst, watch.work)
verdict(worst > 1)
