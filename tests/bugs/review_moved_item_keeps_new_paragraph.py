"""A run adds a paragraph to an item and moves both to the end of the list. A revert of the item leaves the paragraph."""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
ITEM, MORE = "(b) the cost of all freight;", "\n\nIt needs a written demand."
OLD = f"1. The Buyer shall pay:\n\n(a) the price;\n\n{ITEM}\n\n(c) any tax.\n\n2. Ohio law applies.\n"

for place in [{"before": {"clause": "1(a)"}}, {"after": {"clause": "1(c)"}}]:
    doc = firm.new(OLD)
    run = firm.edit(doc, quote("all freight;", "all freight;" + MORE), quote("Ohio", "Utah"))["run"]
    firm.edit(doc, {"move": {"find": ITEM + MORE}, **place}, run=run)
    status, _ = firm.revert_clause(doc, run, "1(b)", OLD.replace("Ohio", "Utah"))
    cases.check(f"{place}, {status}", firm.text(doc), firm.text(doc) == OLD.replace("Ohio", "Utah"))
cases.end()
