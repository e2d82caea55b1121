"""Cy takes a run back by its first and last change, and Dee takes it back by its ID. Dee is then taken back as an author, which rightly
leaves the revert of Cy. That is undone, and redone. The redo lifts the revert of Cy, so the text of the run returns.

CONTROL=1: Dee does not revert the run.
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


DEE = token("dee")
doc, _ = new(P, BOB, "Pay within 30 days.\n\nNotice is by post.")
run = write(BOT, doc, ("30", "60"))
write(DEE, doc, ("post", "email"))
ends = ok(P, CY, f"{doc}/runs/{run}")
ok(P, CY, doc + "/reverts", {"first": ends["first"], "last": ends["last"]})
CONTROL or ok(P, DEE, doc + "/reverts", {"run": run})
step, texts = ok(P, BOB, doc + "/reverts", {"author": "dee"}), []
for _ in range(3):
    texts.append(ok(P, BOB, doc)["text"])
    step = ok(P, BOB, f"{doc}/reverts/{step['revert']}/undo", {})
print("revert, undo, redo:", texts)
verdict(texts[2] != texts[0])
