"""A revert takes one sentence of a paragraph while someone deletes the other. Unlike without the race, an empty line stays."""

# open: raced-revert-leaves-an-empty-line

from _engine import differs
from _lines import Text
from _peers import verdict

doc = Text("Fees are due.\nTax is extra.\nLaw applies.\n")
run = doc.by_agent({"at": doc.line("Tax")[1], "delete": 0, "insert": " So is duty."})
base = doc.version()
doc.revert(run=run)
doc.edit("lawyer", 14, len("Tax is extra. "), "", base=base)
verdict(differs("after both", doc.text(), "Fees are due.\nLaw applies.\n"))
