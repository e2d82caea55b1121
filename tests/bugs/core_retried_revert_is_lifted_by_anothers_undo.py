"""Kim reverts a run. Lee then reverts its one passage, with a key, which is also tried on a cut-off peer. After the heal Kim
undoes her revert. That lifts Lee's saved revert too, since his stranded copy counts as having raced hers.

In the control the try on the cut-off peer is left out, and Lee's revert stands.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
a, b, c = P = cluster()
cases = {}
for twice in (False, True):
    doc = new(b, ADA, "Pay in 30 days.\n")[0]
    run = ok(b, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "900"}]})["run"]
    ok(b, BOT, f"{doc}/runs/{run}/close", {})
    cases[twice] = doc, run, [it["id"] for it in ok(b, LEE, f"{doc}/runs/{run}/passages")["passages"]]
settle(P)
time.sleep(3)
cut([a], [b, c])
time.sleep(6)
steps = {}
for twice, (doc, run, ids) in cases.items():
    kims, body = ok(b, KIM, doc + "/reverts", {"run": run}), {"run": run, "passages": ids, "key": "k"}
    if twice and call(a, LEE, doc + "/reverts", body | {"wait_ms": 300})[0] != 202:
        give_up("the first try")
    steps[twice] = kims["revert"], ok(b, LEE, doc + "/reverts?resent=true", body)["revert"]
heal()
for _ in range(2):
    time.sleep(2)
    settle(P)
for twice, (doc, *_) in cases.items():
    ok(b, KIM, f"{doc}/reverts/{steps[twice][0]}/undo", {})
time.sleep(3)
for twice, (doc, *_) in cases.items():
    print(twice, {text(p, doc) for p in P}, "Lee's revert:", ok(b, LEE, f"{doc}/reverts/{steps[twice][1]}")["state"])
if "900" in text(b, cases[False][0]):
    give_up("the control")
verdict("900" in text(b, cases[True][0]))
