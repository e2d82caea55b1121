"""The numbered view reads a struck-through 30 before 60 as 3060, a raised 6 after 10 as 106, and prints a deleted note."""

# open: clients-views

from _peers import verdict
from _word import Doc, note, notes, p, r, word_file

BODY = p("Pay 10", r("6", '<w:vertAlign w:val="superscript"/>'), " in ", r("30", "<w:strike/>"), "60 days.", note(1))
doc = Doc(word_file(BODY, footnotes=notes("Save for fraud.")))
doc.cut("\ufffc")
print(repr(doc.view()))
verdict(any(it in doc.view() for it in ("106", "3060", "fraud")))
