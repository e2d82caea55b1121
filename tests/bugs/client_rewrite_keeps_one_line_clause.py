"""A rewrite that sends a whole one-line sub-clause, with its number, keeps the old words and adds the new ones below."""

from _user import Cases, Firm, clause

firm, cases = Firm(), Cases()
TEXT = (
    "1. Parties\n1.1 Acme Holdings Limited\n1.2 Beta Trading LLC\n2. Terms\n2.1 Net 30\n2.2 Buyer pays the freight.\n"
)
for name, old, new in [
    ("2.2", "2.2 Buyer pays the freight.", "2.2 Seller pays the freight."),  # Controls.
    ("1.2", "1.2 Beta Trading LLC", "1.2 Gamma Trading LLC"),
    ("1.2", "1.2 Beta Trading LLC", "1.2 Gamma Inc., a Delaware corporation"),
    ("1.1", "1.1 Acme Holdings Limited", "1.1 Acme Holdings Limited, a company registered in England"),
    ("2.1", "2.1 Net 30", "2.1 Payment is due within 45 days."),
]:
    doc = firm.new(TEXT)
    status, _ = firm.attempt(doc, clause(name, new))
    cases.check(new, firm.text(doc), firm.text(doc) == (TEXT.replace(old, new) if status == 200 else TEXT))
cases.end()
