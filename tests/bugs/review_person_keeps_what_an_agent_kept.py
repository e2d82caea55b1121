"""An agent takes its own run back with `keep`. A person then reverts that run, also with `keep`.
The passage that both chose to keep is taken back, and the reply blames the agent for an `exact` that nobody chose.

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
keep = {"run": run, "contested": "keep"}
ok(P, CY if CONTROL else BOT, doc + "/reverts", keep)
before = ok(P, BOB, doc)["text"]
preview = ok(P, BOB, doc + "/reverts", {**keep, "dry_run": True})
reply = ok(P, BOB, doc + "/reverts", {**keep, "previewed": preview["version"]})
after = ok(P, BOB, doc)["text"]
print(before, "| keep reads:", preview["contested"][0]["readings"]["keep"], "|", after, reply.get("outvoted"))
verdict(after != before)
