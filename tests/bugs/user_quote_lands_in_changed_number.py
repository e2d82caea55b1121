"""A quote or clause rewrite with a base goes ahead after a lawyer typed at its edge: $500 -> $750 turns her $500,000
into $750,000.
"""

from _user import Cases, Firm, clause, quote

firm, cases = Firm(), Cases()
for name, text, typed, edit, wrong in [
    ("control", "The cap is $500 in all.\n", ("in all", 0, " cases"), quote("$500", "$750"), None),
    ("digits after", "The cap is $500 in all.\n", ("$500", 0, ",000"), quote("$500", "$750"), "$750,000"),
    ("digit before", "Pay within 30 days.\n", ("within ", 0, "1"), quote("30 days", "60 days"), "160 days"),
    ("prefix", "The licence is exclusive.\n", ("is ", 0, "non-"), quote("exclusive", "sole"), "non-sole"),
]:
    doc = firm.new(text)
    base = firm.read(doc)["version"]
    firm.type(doc, *typed)
    before = firm.text(doc)
    status, _ = firm.attempt(doc, edit, base=base)
    now = firm.text(doc)
    cases.check(name, (status, now), "$750 in all cases" in now if wrong is None else status == 409 and now == before)
# The same rule lets a stale clause be rewritten or deleted, when the other edit is at the clause's end.
for new in ("1. Fees. No fees are due.", ""):
    doc = firm.new("1. Fees. Pay within 30 days.\n2. Law. Ohio.\n")
    base = firm.read(doc)["version"]
    firm.type(doc, "30 days.", 0, " Late sums bear interest.")
    before = firm.text(doc)
    status, _ = firm.attempt(doc, clause("1", new), base=base)
    cases.check("rewrite of an edited clause", (status, firm.text(doc)), status == 409 and firm.text(doc) == before)
cases.end()
