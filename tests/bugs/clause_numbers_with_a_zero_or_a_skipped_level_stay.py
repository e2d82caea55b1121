"""After `add_clause`, `Section 2.0` names the new clause, and sub-clauses that skip a level keep the old clause's number.
Neither is in `warnings`."""

from _user import Cases, Firm, give_up

firm, cases = Firm(), Cases()


def story(text, right):
    doc = firm.new(text)
    reply = firm.edit(doc, {"add_clause": {"text": "Audit. Buyer may audit.", "after": "1"}})
    return firm.text(doc), right in firm.text(doc) or bool(reply.get("warnings"))


ZERO = "1.0 Scope\n\n1.1 Goods. All.\n\n2.0 Fees\n\n2.1 Price. Ten.\n\n3.0 End\n\n3.1 Survival. Section {} survives.\n"
if not story(ZERO.format("2.1"), "Section 3.1 survives")[1]:
    give_up("a plain citation does not follow")
cases.check("a zero", *story(ZERO.format("2.0"), "Section 3.0 survives"))
SKIP = "1. Scope. All.\n\n2. Fees\n\n2.1.1 Setup. Ten.\n\n2.1.2 Help. Five.\n\n3. End. Clause 2.1.2 survives.\n"
cases.check("a skipped level", *story(SKIP, "3.1.2 Help"))
cases.end()
