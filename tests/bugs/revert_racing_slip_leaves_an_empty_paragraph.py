"""A letter is typed into a paragraph and erased again, while someone deletes that. An empty paragraph stays."""

# open: racing-slip-leaves-a-line

from _engine import differs
from _lines import Text
from _peers import verdict

doc = Text("Fees are due.\nTax is extra.\nLaw applies.\n")
base, end = doc.version(), doc.line("Tax")[1]
doc.swap("lawyer", "Tax is extra.\n", "")
typed = doc.edit("colleague", end, 0, " D", base=base)
doc.edit("colleague", end, 2, "", base=typed["version"])
verdict(differs("after the slip", doc.text(), "Fees are due.\nLaw applies.\n"))
