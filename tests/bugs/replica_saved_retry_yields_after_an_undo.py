"""A keyed quote is stranded on a cut-off server. On the healthy side its sentence goes, and the saved retry changes another.
At the heal the saved edit is withdrawn, if the sentence went by an undo or a redo. The control sends no first copy.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import new, ok, strand, token
from _user import Cases, quote

P, cases = cluster(3), Cases()
A, B, C = P
rae, lee, bot = token("Rae"), token("Lee"), token("bot", "agent")
TEXT = "1. The buyer pays within 30 days. Tax is extra.\n\n2. Notices are in writing.\n\n3. The cap is $500.\n"
REWRITE = {
    "edits": [
        quote(" The buyer pays within 30 days.", ""),
        quote("writing.", "writing. Invoices fall due after 30 days."),
    ]
}
trials = []
for stranded in (False, True):
    for how in ("undo", "redo"):
        doc = new(B, rae, TEXT)[0]
        edit = ok(B, lee, doc + "/edits", REWRITE)
        if how == "undo":
            later = "/reverts/%s/undo" % ok(B, rae, doc + "/reverts", {"run": edit["run"]})["revert"], {}
        if how == "redo":
            span = {"first": edit["change"], "last": edit["change"]}
            ok(B, lee, doc + "/edits/undo", span)
            later = "/edits/undo", {**span, "redo": True}
        trials.append((stranded, how, doc, later, ok(B, bot, doc + "/runs", {"label": "x"})["run"]))
settle(P)
cut([A], [B, C])
time.sleep(3)
for stranded, _, doc, (path, body), run in trials:
    for old, now in (("$500", "$5"), ("$5", "$500")) * 4:
        ok(A, rae, doc + "/edits", {"edits": [quote(old, now)], "wait_ms": 0})
    edit = {"key": "k", "run": run, "edits": [quote("30 days", "60 days")]}
    if stranded:
        strand(A, bot, doc + "/edits", {**edit, "wait_ms": 0})
    ok(B, lee, doc + path, body)
    assert ok(B, bot, doc + "/edits", edit)["saved"] and "after 60 days" in text(B, doc)
heal()
time.sleep(2)
settle(P)
for stranded, how, doc, *_ in trials:
    got = text(B, doc), len(ok(B, rae, doc + "/places")["spots"])
    cases.check(f"{'stranded copy' if stranded else 'control'}, {how}", got, "after 60 days" in got[0])
cases.end()
