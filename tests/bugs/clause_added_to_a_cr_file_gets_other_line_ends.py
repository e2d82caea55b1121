"""In a file whose lines end in a lone CR, `add_clause` writes LF. Quotes and rewrites write CR."""

from _user import Cases, Firm

firm, cases = Firm(), Cases()
for end in ("\r\n", "\r"):
    doc = firm.new("1. Scope. All.\n\n2. Fees. Pay.\n".replace("\n", end))
    firm.edit(doc, {"add_clause": {"text": "Audit. Yearly.", "after": "1"}})
    right = "1. Scope. All.\n\n2. Audit. Yearly.\n\n3. Fees. Pay.\n".replace("\n", end)
    cases.check(repr(end), firm.text(doc), firm.text(doc) == right)
cases.end()
