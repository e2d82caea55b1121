"""A sentence that is added to a line while the last key of a word is typed there can land inside that word, with no mark."""

from _peers import ok
from _user import Cases, Firm

firm, cases = Firm(), Cases()
# Each document shows it about half the time.
for n in range(24):
    doc, at = firm.new("First line ends here.\nSecond line.\n"), 21
    typing = firm.run(doc, firm.lawyer)
    for key in " Paymen":
        base = firm.edit(doc, {"at": at, "delete": 0, "insert": key}, who=firm.lawyer, run=typing)["version"]
        at += 1
    racing = [(firm.lawyer, typing, "t"), (firm.agent, firm.run(doc), " Fees are due.")]
    for who, run, insert in racing[:: 1 if n % 2 else -1]:
        firm.edit(doc, {"at": at, "delete": 0, "insert": insert}, who=who, run=run, base=base)
    got, marks = firm.text(doc), ok(firm.peer, firm.reviewer, doc + "/places")["places"]
    cases.check(f"document {n}", got, "Payment" in got or bool(marks))
cases.end()
