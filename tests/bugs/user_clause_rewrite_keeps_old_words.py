"""A rewrite that gives only the body misjudges the heading: old words stay ("Subject to Paragraph 2."), or the title
goes.
"""

from _user import Cases, Firm, clause

firm, cases = Firm(), Cases()
BODY = "The Buyer pays all costs."
for name, old, new, wanted in [
    ("control", "2. Term. One year.", BODY, "2. Term. " + BODY),
    ("a citation passes for a title", "2. Subject to Paragraph 2.4, the Supplier pays all costs.", BODY, "2. " + BODY),
    ("a bold first word", "2. Term. **Customer** may renew for a year.", BODY, "2. Term. " + BODY),
    (
        "an abbreviation in the new body",
        "2. Term. One year.",
        "Acme Inc. decides the term.",
        "2. Term. Acme Inc. decides the term.",
    ),
    (
        "a short first sentence in the new body",
        "2. Term. One year.",
        "Two years. It renews by itself.",
        "2. Term. Two years. It renews by itself.",
    ),
]:
    text = "1. Fees. Pay now.\n\n%s\n\n3. Law. Ohio.\n"
    doc = firm.new(text % old)
    status, _ = firm.attempt(doc, clause("2", new))
    now = firm.text(doc)
    cases.check(
        name,
        (status, now.split("\n\n", 1)[1]),
        now == text % wanted or name != "control" and status == 409 and now == text % old,
    )
cases.end()
