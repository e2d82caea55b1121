"""A whole text reorders a short item and changes one word in it. A revert of the clause erases the item, or leaves it twice."""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
HEAD = "1. Fees\n1.1 The Seller shall give:\n"
A, B, C = "1.1.1 an invoice each month;\n", "1.1.2 a receipt on demand;\n", "1.1.3 a yearly statement;\n"
TAIL = "2. Law\n2.1 Ohio law applies.\n"


def trial(name, items):
    doc = firm.new(HEAD + A + B + C + TAIL)
    run = firm.edit(doc, {"text": HEAD + items + TAIL})["run"]
    status, _ = firm.revert(doc, run, clause="1.1.2")
    cases.check(name, (status, firm.text(doc)[len(HEAD) : -len(TAIL)]), firm.text(doc).count("on demand") == 1)


trial("control: no word changes", A + C + B)
trial("control: renumbered, and no word changes", A + "1.1.2 a yearly statement;\n1.1.3 a receipt on demand;\n")
trial("A: it keeps its number", B.replace("receipt", "voucher") + A + C)
trial("A: it keeps its number, further down", A + C + B.replace("receipt", "voucher"))
trial("B: renumbered", A + "1.1.2 a yearly statement;\n1.1.3 a voucher on demand;\n")
cases.end()
