"""An agent has taken a run back with `keep`. Its dry run of another revert shows the kept passage going. The real call changes nothing.

CONTROL=1: a person makes the first revert.
"""

import os

from _peers import new, ok, token, up, verdict

P = up()[0]
BOT, BOB, CY = token("bot", "agent"), token("bob"), token("cy")
CONTROL = os.environ.get("CONTROL")


def write(tok, doc, *pairs, close=True):
    run = ok(P, tok, doc + "/runs", {"label": "x"})["run"]
    for find, replace in pairs:
        ok(P, tok, doc + "/edits", {"run": run, "edits": [{"find": find, "replace": replace}]})
    close and ok(P, tok, f"{doc}/runs/{run}/close", {})
    return run


doc, _ = new(P, BOB, "Interest runs from the invoice date onwards.")
run = write(BOT, doc, ("the invoice date", "receipt of a correct bill"))
write(CY, doc, ("correct", "valid"))
ok(P, CY if CONTROL else BOT, doc + "/reverts", {"run": run, "contested": "keep"})
preview = ok(P, BOT, doc + "/reverts", {"run": run, "dry_run": True})
reply = ok(P, BOT, doc + "/reverts", {"run": run, "previewed": preview["version"]})
print(
    "dry run:",
    [(it["removed"], it["inserted"]) for it in preview["hunks"]],
    "real:",
    reply["changed"],
    reply.get("moved"),
)
verdict(bool(preview["hunks"]) != reply["changed"])
