"""A run amends a clause in place and adds its mirror for the other party. Neither clause can be taken back alone."""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
KEEP = "The Supplier shall keep accurate records of all deliveries for five years after the end of this Agreement."
OLD = f"1. Supplier\n1.1 Goods are shipped at once.\n1.2 {KEEP}\n2. Customer\n2.1 Fees are due in thirty days.\n"
AMEND = [{"find": "five years", "replace": "eighteen months"}, {"find": "accurate", "replace": "complete"}]
AMENDED = OLD.replace("five years", "eighteen months").replace("accurate", "complete")


def trial(name, added):
    for clause, wanted in [("1.2", f"{OLD}2.2 {added}\n"), ("2.2", AMENDED)]:
        doc = firm.new(OLD)
        run = firm.edit(doc, *AMEND, {"find": "thirty days.", "replace": f"thirty days.\n2.2 {added}"})["run"]
        status, _ = firm.revert_clause(doc, run, clause, wanted)
        cases.check(f"{name}, {clause}", status, firm.text(doc) == wanted)


trial("control: another clause", "Audits are free.")
trial("its mirror", KEEP.replace("Supplier", "Customer"))
cases.end()
