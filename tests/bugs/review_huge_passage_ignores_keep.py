"""A passage of over 4 million characters, hidden ones included, is not contested by typing against its edge. `keep` gives `exact`."""

# needs: release, memory

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
doc = firm.new("One.\nPay within 30 days.\nTwo.\n")
run = firm.edit(doc, quote("30", "60"))["run"]
for number in range(5):
    draft = f"The fee is 00{number}. " * 60_000
    firm.edit(doc, {"at": 5, "delete": 0, "insert": draft}, run=run)
    firm.edit(doc, {"at": 5, "delete": len(draft), "insert": ""}, run=run)
firm.type(doc, "60", 0, " business")
before = firm.text(doc)
status, _ = firm.revert(doc, run, contested="keep")
cases.check(f"keep, {status}", firm.text(doc), firm.text(doc) == before)
cases.end()
