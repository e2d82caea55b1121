"""Straight quotation marks in new code, addresses and HTML are silently made curly, which breaks them."""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
for name, new in [
    ("control", "the form"),
    ("code", '`{"mode": "strict"}`'),
    ("an e-mail address", "<o'brien@example.com>"),
    ("a link's address", "[terms](https://example.com/buyer's-terms)"),
    ("HTML", '<a name="fees"></a>'),
]:
    doc = firm.new("The “Fee” is the Buyer’s cost. Send TBD today.\n")
    status, _ = firm.attempt(doc, quote("TBD", new))
    cases.check(name, (status, firm.text(doc)), new in firm.text(doc))
cases.end()
