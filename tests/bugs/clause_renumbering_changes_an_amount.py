"""`add_clause` takes an amount behind a citation for a further clause number, and raises it with no warning."""

from _user import Cases, Firm, give_up

TEXT = "1. Scope. Supplier delivers.\n\n2. Fees. Buyer pays.\n\n3. Term. One year.\n\n3.1 Law. English.\n\n4. Notice. "
firm, cases = Firm(), Cases()


def story(words):
    doc = firm.new(f"{TEXT}{words}\n")
    reply = firm.edit(doc, {"add_clause": {"text": "Audit. Buyer may audit.", "after": "1"}})
    return firm.text(doc).split("Notice. ")[1][:-1], reply.get("warnings")


if story("Subject to clause 2, 3 months' notice is due.")[0] != "Subject to clause 3, 3 months' notice is due.":
    give_up("a plain amount changes too")
for words, amount in [
    ("Subject to clause 2, 3 (three) months' notice is due.", "3 (three) months"),
    ("Under clause 2, 3.1 tonnes are delivered.", "3.1 tonnes"),
]:
    got, warnings = story(words)
    cases.check(words, (got, warnings), amount in got)
cases.end()
