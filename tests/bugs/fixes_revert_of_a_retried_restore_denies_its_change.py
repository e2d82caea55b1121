"""Kim's keyed restore is tried on a cut-off peer, and saved by its retry. After the heal Lee reverts it. The dry run shows no
hunks and the receipt says `changed: false`, but the text changes.

In the control the first try is left out.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, verdict

BOT, KIM, LEE = token("bot", "agent"), token("kim"), token("lee")
a, b, c = P = cluster()
cases = []
for twice in (False, True, True):
    doc = new(b, LEE, "Pay in 30 days.\n")[0]
    made = ok(b, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    ok(b, LEE, doc + "/reverts", {"run": made["run"]})
    restore = {"base": ok(b, KIM, doc)["version"], "edits": [{"restore": made["version"]}], "key": "k"}
    cases.append({"twice": twice, "doc": doc, "restore": restore})
settle(P)
cut([a], [b, c])
time.sleep(6)
for it in cases:
    if it["twice"] and call(a, KIM, it["doc"] + "/edits", it["restore"] | {"wait_ms": 0})[0] != 202:
        give_up("the first try")
    it["run"] = ok(b, KIM, it["doc"] + "/edits?resent=true", it["restore"])["run"]
heal()
for _ in range(2):
    time.sleep(2)
    settle(P)
bad = False
for it in cases:
    doc, before = it["doc"], text(b, it["doc"])
    hunks = ok(b, LEE, doc + "/reverts", {"run": it["run"], "dry_run": True})["hunks"]
    changed = ok(b, LEE, doc + "/reverts", {"run": it["run"]})["changed"]
    time.sleep(1)
    print(it["twice"], repr(before), "hunks:", len(hunks), "changed:", changed, repr(text(b, doc)))
    if not (bool(hunks) == changed == (text(b, doc) != before)):
        bad = it["twice"] or give_up("the control")
verdict(bad)
