"""An item that a lawyer added to clause 1 by quote ends up in clause 2, when the agent's deletion of clause 2 is taken
back.
"""

from _user import Cases, Firm, clause, quote

firm, cases = Firm(), Cases()
AUDIT = "2. Audit. The Buyer may inspect:\n(a) the books.\n"
TEXT = "1. Fees. The Buyer pays:\n(a) rent;\n(b) rates.\n" + AUDIT + "3. Law. Ohio.\n"
ITEM = "\n(c) power."
for name, add in [
    ("control, typed", lambda doc: firm.type(doc, "(b) rates.", 0, ITEM)),
    ("by quote", lambda doc: firm.edit(doc, quote("(b) rates.", "(b) rates." + ITEM), who=firm.lawyer)),
    (
        "by clause",
        lambda doc: firm.edit(
            doc, clause("1", "1. Fees. The Buyer pays:\n(a) rent;\n(b) rates." + ITEM), who=firm.lawyer
        ),
    ),
]:
    doc = firm.new(TEXT)
    run = firm.edit(doc, quote(AUDIT, ""))["run"]
    add(doc)
    firm.revert(doc, run)
    cases.check(name, firm.text(doc), firm.text(doc) == TEXT.replace("(b) rates.", "(b) rates." + ITEM))
cases.end()
