"""After a cut, its paste and two Ctrl-Z the text is as before, and yet the run counts the characters as deleted."""

from _engine import Doc
from _peers import need, verdict

FEES, LAW = "Fees are due in 30 days.\n", "English law applies.\n"
doc = Doc(FEES + LAW)
run = doc.open("lee")
cut = doc.edit("lee", 0, len(FEES), "", run=run)["change"]
paste = doc.edit("lee", len(LAW), 0, FEES, run=run)["change"]
for change in (paste, cut):
    doc.post("lee", "/edits/undo", {"run": run, "first": change, "last": change})
need(doc.text() == FEES + LAW, "the text is as before")
card = doc.get(f"/runs/{run}")
print(card)
verdict(card["deleted"] != card["inserted"])
