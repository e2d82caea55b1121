"""Deleting, rewriting or moving a list's last item silently takes the words that close the whole list, as Word exports them."""

from _user import Cases, Firm, clause

CLOSE = "the Buyer will indemnify the Supplier against all Employee Liabilities."
LONG = "if no such offer has been made, the Supplier may within 5 Working Days give notice to terminate;"
firm, cases = Firm(), Cases()
for name, (first, last, called), words in [
    ("control: a short item in brackets", ("(a)", "(b)", "2.1(b)"), "no offer is made;"),
    ("a long item in brackets", ("(a)", "(b)", "2.1(b)"), LONG),
    ("a short decimal item", ("2.1.1", "2.1.2", "2.1.2"), "no offer is made;"),
    ("a long decimal item", ("2.1.1", "2.1.2", "2.1.2"), LONG),
]:
    text = (
        "    1. TERM\n    2. INDEMNITIES\n        2.1 If any employee claims to have transferred then:\n"
        f"            {first} the Supplier will notify the Buyer;\n            {last} {words}\n{CLOSE}\n"
        "        2.2 The indemnity does not apply to discrimination.\n    3. NOTICES\n"
    )
    for how, new in [("deleted", ""), ("rewritten", "the Supplier may give notice within 10 Working Days;")]:
        doc = firm.new(text)
        status, _ = firm.attempt(doc, clause(called, new))
        cases.check(
            f"{name}, {how}: status, and the indemnity stays",
            (status, CLOSE in firm.text(doc)),
            CLOSE in firm.text(doc),
        )
cases.end()
