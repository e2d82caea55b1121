"""Numbers match whole, but not those whose thousands are set off by an apostrophe: the quote `500` changes `12'500`."""

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
for name, mark in [("control", ","), ("straight", "'"), ("curly", "’")]:
    for edit in [quote("500", "750"), quote("CHF 12", "CHF 15")]:
        text = f"The fee is CHF 12{mark}500 a year.\n"
        doc = firm.new(text)
        status, _ = firm.attempt(doc, edit)
        now = firm.text(doc)
        cases.check(f"{name}, {edit['find']}", (status, now), now == text)
cases.end()
