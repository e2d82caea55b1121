"""`original` does not bring back a word that has someone's whole sentence inside it."""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
doc = firm.new("The Supplier pays all costs.\n")
run = firm.edit(doc, quote("pays", "shares"))["run"]
firm.type(doc, "The Suppl", 0, "y ends.\nTax is extra.\nA carr")
firm.edit(doc, quote("The Supply ends.\n", ""), who=firm.lawyer)
firm.edit(doc, quote("A carrier shares all costs.\n", ""), who=firm.lawyer)
status, _ = firm.revert(doc, run, contested="original")
now = firm.text(doc)
cases.check("original", now, status == 200 and "Supplier" in now and "Tax is extra." in now)
cases.end()
