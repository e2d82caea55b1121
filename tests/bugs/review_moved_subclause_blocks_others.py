"""Once a run has moved one sub-clause into another list, no other clause of that run can be taken back alone."""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
TEXT = """1. Fees
1.1 The Buyer shall pay:
1.1.1 the price of the goods;
1.1.2 the cost of all freight;
1.1.3 any tax on the sale.
1.2 The Seller shall give:
1.2.1 an invoice each month;
1.2.2 a receipt on demand;
1.2.3 a yearly statement.
2. Law
2.1 Ohio law applies.
2.2 No jury sits.
"""
for what, after in ("1.1.1", "1.1.2"), ("1.1.2", "1.2.3"), ("1.1.2", "1.2.1"), ("1.1.3", "1.2.3"), ("1.2.2", "1.1.3"):
    doc = firm.new(TEXT)
    run = firm.edit(doc, {"move": {"clause": what}, "after": {"clause": after}})["run"]
    wanted = firm.text(doc)
    firm.edit(doc, quote("Ohio", "Utah"), run=run)
    status, reply = firm.revert(doc, run, clause="2.1")
    cases.check(f"{what} after {after}", (status, reply.get("error", {}).get("message")), firm.text(doc) == wanted)
cases.end()
