"""A lawyer cites a clause by the number that an agent gave it. The revert gives that number back to a deleted clause, and
does not mark the citation.
"""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
FEES, AUDIT, TERM = "Fees. Pay within 30 days.", "Audit. The Buyer may inspect the books.", "Term. One year."
for gap in "\n", "\n\n":
    for where in "30 days.", "One year.":
        doc = firm.new(f"1. {FEES}{gap}2. {AUDIT}{gap}3. {TERM}\n")
        run = firm.edit(doc, {"text": f"1. {FEES}{gap}2. {TERM}\n"})["run"]
        firm.edit(doc, quote(where, where + " Nothing limits Section 2."), who=firm.lawyer)
        _, reply = firm.revert(doc, run)
        marks = [(it["why"], it["text"]) for it in reply["check"]]
        cases.check(f"after {where!r}, with {gap!r}", marks, ("reference", "Section 2") in marks)
cases.end()
