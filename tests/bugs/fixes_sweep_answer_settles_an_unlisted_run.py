"""A sweep asks about one run of a server that was cut off. The agent then writes in a second run, which was open and empty,
and so in no list. The answer, with `previewed`, settles that one too: `take` takes it back, and `leave` ends `complete`.

In the control the second run is in a document of its own, so it stays unsure.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import give_up, new, ok, token, verdict

ADA = token("ada")
a, b, c = P = cluster()
FIRST = "Pay in 30 days.\nThe law is English.\n"
cases = {(answer, same): {} for answer in ("take", "leave") for same in (False, True)}
for n, ((_, same), it) in enumerate(cases.items()):
    it |= {"name": f"bot{n}", "bot": token(f"bot{n}", "agent"), "doc": new(a, ADA, FIRST)[0]}
    it["other"] = it["doc"] if same else new(a, ADA, FIRST)[0]
settle(P)
cut([c], [a, b])
time.sleep(6)
for it in cases.values():
    it["first"] = ok(c, it["bot"], it["doc"] + "/edits", {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 0})[
        "run"
    ]
    it["second"] = ok(c, it["bot"], it["other"] + "/runs", {"wait_ms": 0})["run"]
    it["sweep"] = "/sweeps/" + ok(a, ADA, "/sweeps", {"author": it["name"], "wait_ms": 500})["sweep"]
heal()
time.sleep(2)
settle(P)
bad = False
for (answer, same), it in cases.items():
    asked = ok(a, ADA, it["sweep"] + "/resume", {})
    if [run["id"] for doc in asked["docs"] for run in doc.get("unsure", [])] != [it["first"]]:
        give_up(asked)
    ok(a, it["bot"], it["other"] + "/edits", {"run": it["second"], "edits": [{"find": "English", "replace": "Swiss"}]})
    previewed = {"previewed": asked["preview"]} if asked.get("preview") else {}
    reply = ok(a, ADA, it["sweep"] + "/resume", {"unsure": answer} | previewed)
    is_unsure = any(it["second"] == run["id"] for doc in reply["docs"] for run in doc["unsure"])
    print(answer, "same document" if same else "control", reply["complete"], is_unsure, repr(text(a, it["other"])))
    if not is_unsure:
        bad = bad or same or (give_up("the control") if previewed else False)
verdict(bad)
