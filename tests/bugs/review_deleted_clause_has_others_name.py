"""A redline names a deleted clause without its Part, so the name means another clause, and a revert by it takes that."""

from _peers import ok
from _user import Cases, Firm, clause, quote

TEXT = (
    "PART A\n\n1. Fees. Buyer pays within 30 days.\n\n2. Audit. Buyer may audit the books once a year.\n\n"
    "PART B\n\n1. Staff. Supplier keeps its staff.\n\n2. Pensions. Supplier pays 5% of salaries.\n"
)
firm, cases = Firm(), Cases()
for name, first in [("control, changed", quote("once", "twice")), ("deleted", clause("PART A > 2", ""))]:
    doc = firm.new(TEXT)
    run = firm.run(doc)
    firm.edit(doc, first, run=run)
    firm.edit(doc, quote("5%", "8%"), run=run)
    ok(firm.peer, firm.agent, f"{doc}/runs/{run}/close", {})
    names = [passage["clause"] for passage in ok(firm.peer, firm.reviewer, f"{doc}/runs/{run}/passages")["passages"]]
    cases.check(name + ": the redline's clauses", names, names[0] != names[1])
    firm.revert(doc, run, clause=names[0])
    cases.check(name + ": reverted by the first name", firm.text(doc), firm.text(doc) == TEXT.replace("5%", "8%"))
cases.end()
