"""A keyed quote is stranded on a cut-off server, where Rae then deletes its sentence. On the healthy side Lee has deleted that
sentence too and written another, which the saved retry changes. At the heal Rae's deletion takes the number out of Lee's
sentence, which she never saw. The control sends no first copy.
"""

# open: deletion-follows-a-copy-elsewhere

import time

from _known import cluster, cut, heal, settle, text
from _peers import new, ok, token
from _user import Cases, quote

P, cases = cluster(3), Cases()
A, B, C = P
rae, lee, bot = token("Rae"), token("Lee"), token("bot", "agent")
TEXT = "1. Fees are due monthly. The buyer pays within 30 days.\n\n2. Notices are in writing.\n"
trials = [(stranded, new(B, rae, TEXT)[0]) for stranded in (False, True)]
settle(P)
cut([A], [B, C])
time.sleep(3)
for stranded, doc in trials:
    edit = {"key": "k", "edits": [quote("30 days", "60 days")]}
    if stranded:
        ok(A, bot, doc + "/edits", {**edit, "wait_ms": 0})
    ok(
        A,
        rae,
        doc + "/edits",
        {"edits": [quote(f" The buyer pays within {60 if stranded else 30} days.", "")], "wait_ms": 0},
    )
    rewrite = [
        quote(" The buyer pays within 30 days.", ""),
        quote("writing.", "writing. They take effect after 30 days."),
    ]
    ok(B, lee, doc + "/edits", {"edits": rewrite})
    assert ok(B, bot, doc + "/edits", edit)["saved"] and "after 60 days" in text(B, doc)
heal()
time.sleep(2)
settle(P)
for stranded, doc in trials:
    got = text(B, doc), len(ok(B, rae, doc + "/places")["spots"])
    cases.check("stranded copy" if stranded else "control", got, "after 60 days" in got[0])
cases.end()
