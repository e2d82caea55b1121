"""Kim's keyed revert is tried on a cut-off peer, and saved by its retry. Lee takes back Kim, or restores the version before
her revert, and undoes that. After the heal he redoes it. The redo succeeds and changes nothing: the stranded copy holds.

In the control the first try is left out.
"""

import time

from _known import cluster, cut, give_up, heal, settle, text
from _peers import call, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
a, b, c = P = cluster()


def undo(doc, step):
    return ok(b, LEE, f"{doc}/reverts/{step['revert']}/undo", {})


cases = {}
for case in [(how, twice) for how in ("take-back", "restore") for twice in (False, True)]:
    doc = new(b, ADA, "Pay in 30 days.\n")[0]
    made = ok(b, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    ok(b, BOT, f"{doc}/runs/{made['run']}/close", {})
    cases[case] = doc, {"run": made["run"], "key": "k"}, ok(b, LEE, doc)["version"]
settle(P)
cut([a], [b, c])
time.sleep(6)
undone = {}
for (how, twice), (doc, revert, before) in cases.items():
    if twice and call(a, KIM, doc + "/reverts", revert | {"wait_ms": 0})[0] != 202:
        give_up("the first try")
    ok(b, KIM, doc + "/reverts?resent=true", revert)
    if how == "restore":
        step = ok(b, LEE, doc + "/edits", {"base": ok(b, LEE, doc)["version"], "edits": [{"restore": before}]})
    else:
        step = ok(b, LEE, doc + "/reverts", {"author": "kim"})
    if "60" not in text(b, doc):
        give_up("Lee's step")
    undone[how, twice] = undo(doc, step)
heal()
for _ in range(2):
    time.sleep(2)
    settle(P)
receipts = {case: undo(cases[case][0], undone[case]) for case in cases}
time.sleep(5)
bad = []
for case, (doc, *_) in cases.items():
    print(case, {it: receipts[case][it] for it in ("state", "changed", "saved")}, {text(p, doc) for p in P})
    if "60" not in text(b, doc):
        bad.append(case) if case[1] else give_up("the control")
verdict(bad)
