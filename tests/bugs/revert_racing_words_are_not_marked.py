"""A word is typed into a paragraph while someone deletes it. It stays as a paragraph of its own, and no place is marked."""

# open: racing-words-are-not-marked

from _engine import need
from _lines import Text
from _peers import verdict

doc = Text("Fees are due.\nTax is extra.\nLaw applies.\n")
base = doc.version()
doc.swap("lawyer", "Tax is extra.\n", "")
doc.swap("colleague", "", "not ", before="Tax is ", base=base)
need(doc.text() == "Fees are due.\nnot \nLaw applies.\n", "her word has its line")
verdict(doc.marks() == 0)
