"""A whole text is stored in the document's own style of spaces and line ends, and the reply does not say so. The run's
next offsets, which index the text that it sent, then change other characters.
"""

from _user import Cases, Firm, python_client

retract = python_client()
firm, cases = Firm(), Cases()
client = retract.Client(firm.urls, firm.agent)
for name, text, old, new in [
    ("control", "1. Fees. Pay in 30 days.\n2. Cap. It is $1,000 a year.\n", "days.", "days.\nAdd tax."),
    ("Windows line ends", "1. Fees. Pay in 30 days.\r\n2. Cap. It is $1,000 a year.\r\n", "days.", "days.\nAdd tax."),
    (
        "two spaces",
        "1. Fees.  Pay in 30 days.  Add tax.\n2. Cap.  It is $1,000 a year.\n",
        "30 days.  Add",
        "60 days. Add",
    ),
]:
    doc = client.create("t", text)
    with doc.run("x") as run:
        seen = doc.read()
        mine = seen.text.replace(old, new)
        receipts = [run.rewrite(seen, mine, key=name) for _ in range(2)]
        cases.check(name + ", also in a repeat", receipts, all(it.restyled == (name != "control") for it in receipts))
        try:
            run.edit([retract.Splice(mine.index("1,000"), 5, "2,500")])
        except retract.Refused as refusal:
            cases.check(name, refusal.code, name != "control")
            continue
    cases.check(name, doc.read().text, "It is $2,500 a year." in doc.read().text)
cases.end()
