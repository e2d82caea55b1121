"""A run changes a word in a sub-clause and moves that into another list. A revert of the clause moves it back, and the word stays."""

from _peers import ok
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
"""


def trial(name, edit, move, clause, goes_back):
    doc = firm.new(TEXT)
    run = firm.edit(doc, edit)["run"]
    firm.edit(doc, {"move": {"clause": move[0]}, "after": {"clause": move[1]}}, run=run)
    labels = [it["clause"] for it in ok(firm.peer, firm.reviewer, f"{doc}/runs/{run}/passages")["passages"]]
    wanted = TEXT if goes_back else firm.text(doc).replace(edit["replace"], edit["find"])
    status, reply = firm.revert_clause(doc, run, clause, wanted)
    cases.check(name, (labels, status, reply.get("error") or firm.text(doc)[30:120]), firm.text(doc) == wanted)


trial("control: within its list", quote("freight", "cartage"), ("1.1.2", "1.1.3"), "1.1.2", True)
trial("A: into another list", quote("freight", "cartage"), ("1.1.2", "1.2.1"), "1.1.2", True)
trial("B: the clause after the one that left", quote("tax", "duty"), ("1.1.2", "1.2.3"), "1.1.3", False)
cases.end()
