"""One run splits a paragraph, and a later one moves its second half. Both are taken back, the split first. The paragraph stays
split, and no place is marked. Nothing races.

In the control the move is taken back first."""

from _cluster import cluster, text
from _lines import docx, para
from _peers import give_up, ok, token, verdict

ADA, BEN, KIM = token("ada"), token("ben"), token("kim")
TEXT = "Terms\nFees are due. Tax is extra.\nThe law is English.\nNotices are written.\n"
SPLIT = {"at": TEXT.index(" Tax"), "delete": 1, "insert": "\n"}
MOVE = {"move": {"find": "Tax is extra."}, "after": {"find": "Notices are written."}}
SOURCES = [{"text": TEXT}, {"docx": docx("".join(map(para, TEXT.splitlines())))}]
p = cluster(relayed=False)[0]


def is_exact(order, source):
    doc = "/docs/" + ok(p, KIM, "/docs", {"title": "t", **source})["id"]
    first = ok(p, KIM, doc)
    split = ok(p, ADA, doc + "/edits", {"base": first["version"], "edits": [SPLIT]})
    move = ok(p, BEN, doc + "/edits", {"edits": [MOVE]})
    for edit in (split, move)[::order]:
        ok(p, KIM, doc + "/reverts", {"run": edit["run"]})
    marks = ok(p, KIM, doc + "/places")
    print(repr(text(p, doc)), marks["places"], marks["check"])
    return text(p, doc) == first["text"]


if False in [is_exact(-1, source) for source in SOURCES]:
    give_up("the control")
verdict(False in [is_exact(1, source) for source in SOURCES])
