"""A lawyer's server is cut off, and she goes on in her run on another, where that is saved. A minute later the first server ends
her run, and a colleague there restores a version. At the heal that also takes her later words, which its base did not have.

In the control the restore comes before that minute is up.
"""

# needs: time

from _cluster import cluster, cut, heal, settle, text
from _peers import give_up, new, ok, token, verdict, wait_for

ADA, KIM = token("ada"), token("kim")
WANTED = {"Pay in 30 days.\nLiability is capped at the fees.\n"}
a, b, c = P = cluster()


def begin():
    doc, first = new(a, KIM, "Pay in 30 days.\nLiability is unlimited.\n")
    return doc, first, ok(a, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})


def restore(doc, first, _):
    return ok(a, KIM, doc + "/edits", {"base": ok(a, KIM, doc)["version"], "edits": [{"restore": first}], "wait_ms": 0})


control, late = stories = begin(), begin()
settle(P)
cut([a], [b, c])
for doc, _, last in stories:
    edits = [{"find": "unlimited", "replace": "capped at the fees"}]
    if not ok(b, ADA, doc + "/edits", {"run": last["run"], "base": last["version"], "edits": edits})["saved"]:
        give_up("not saved")
restore(*control)
wait_for(lambda: not ok(a, KIM, f"{late[0]}/runs/{late[2]['run']}")["open"], 90, "the run did not end")
restore(*late)
heal()
settle(P)
texts = [{text(peer, doc) for peer in P} for doc, *_ in stories]
marks = ok(b, KIM, late[0] + "/places")
print(*texts, "marks:", marks["places"], marks["check"])
if texts[0] != WANTED:
    give_up("the control")
verdict(texts[1] != WANTED)
