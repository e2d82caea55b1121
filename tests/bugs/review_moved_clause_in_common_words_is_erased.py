"""A whole text moves a short item and replaces the words that all items have. A revert of its new section erases it."""

from _user import Cases, Firm, give_up

firm, cases = Firm(), Cases()
SALE = "1. Sale\n1.1 a yearly statement in full;\n1.2 each invoice in full;\n"
COSTS = "2. Costs\n2.1 customs duty in full;\n"
OLD = f"{SALE}1.3 insurance costs in full;\n{COSTS}2.2 the receipts in full;\n2.3 any tax in full;\n"
NEW = f"{SALE}{COSTS}2.2 insurance costs on demand;\n2.3 the receipts in full;\n2.4 any tax in full;\n"

doc = firm.new(OLD)
run = firm.edit(doc, {"text": NEW})["run"]
status, _ = firm.revert_clause(doc, run, "2", OLD)
cases.check(f"clause 2, {status}", firm.text(doc), firm.text(doc) == OLD)
firm.revert(doc, run)
firm.text(doc) == OLD or give_up("a revert of the run is wrong too")
cases.end()
