"""A run adds a paragraph to an item and moves the item alone. A revert of the item puts it back above the paragraph."""

from _user import Cases, Firm, give_up, quote

firm, cases = Firm(), Cases()
ITEM = "(b) the cost of all freight;"
OLD = f"1. The Buyer shall pay:\n\n(a) the price;\n\n{ITEM}\n\n(c) any tax.\n\n2. Ohio law applies.\n"

doc = firm.new(OLD)
run = firm.edit(doc, quote("all freight;", "all freight;\n\nIt needs a written demand."))["run"]
firm.edit(doc, {"move": {"find": ITEM}, "before": {"clause": "1(a)"}}, run=run)
status, _ = firm.revert_clause(doc, run, "1(b)", OLD)
cases.check(f"the item, {status}", firm.text(doc), firm.text(doc) == OLD)
firm.revert(doc, run)
firm.text(doc) == OLD or give_up("a revert of the run is wrong too")
cases.end()
