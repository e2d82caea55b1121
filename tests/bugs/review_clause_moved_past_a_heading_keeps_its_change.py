"""A whole text changes a section's first clause and puts it above the heading. A revert of the section leaves the change."""

from _user import Cases, Firm, give_up

firm, cases = Firm(), Cases()
SALE = "1. Sale\n1.1 The Seller shall ship all goods.\n1.2 Audits are free.\n"
PAY = "The Buyer shall pay legal fees within thirty days."
OLD = f"{SALE}2. Costs\n2.1 {PAY}\n2.2 Storage is extra.\n"
NEW = f"{SALE}1.3 {PAY.replace('thirty', 'sixty')}\n2. Costs\n2.1 Storage is extra.\n"

doc = firm.new(OLD)
run = firm.edit(doc, {"text": NEW})["run"]
status, _ = firm.revert_clause(doc, run, "2", OLD)
cases.check(f"clause 2, {status}", firm.text(doc), firm.text(doc) == OLD)
firm.revert(doc, run)
firm.text(doc) == OLD or give_up("a revert of the run is wrong too")
cases.end()
