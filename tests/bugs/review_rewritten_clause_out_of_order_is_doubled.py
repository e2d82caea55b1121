"""A whole text rewrites a clause and moves it, with its number, to another section. A revert of it shows both wordings."""

from _user import Cases, Firm, give_up

firm, cases = Firm(), Cases()
SALE, COSTS = "1.2 any tax in full;\n1.3 each invoice in full;\n", "2. Costs\n2.1 the receipts in full;\n"
OLD = f"1. Sale\n1.1 storage in full;\n{SALE}{COSTS}2.2 all freight in full;\n"
NEW = f"1. Sale\n{SALE}{COSTS}1.1 storage on demand;\n2.2 all freight in full;\n"

doc = firm.new(OLD)
run = firm.edit(doc, {"text": NEW})["run"]
status, _ = firm.revert_clause(doc, run, "1.1", OLD)
cases.check(f"clause 1.1, {status}", firm.text(doc), firm.text(doc) == OLD)
firm.revert(doc, run)
firm.text(doc) == OLD or give_up("a revert of the run is wrong too")
cases.end()
