"""`add_clause` still raises an amount behind a citation, with no warning. The first is new: `2.0` now counts as clause 2."""

from _user import Cases, Firm, give_up

TEXT = "1. Scope. Supplier delivers.\n\n2. Fees. Buyer pays.\n\n3. Term. One year.\n\n3.1 Law. English.\n\n4. Notice. "
firm, cases = Firm(), Cases()


def story(words):
    doc = firm.new(f"{TEXT}{words}\n")
    reply = firm.edit(doc, {"add_clause": {"text": "Audit. Buyer may audit.", "after": "1"}})
    return firm.text(doc).split("Notice. ")[1][:-1], reply.get("warnings")


if "3 shares" not in story("Under clause 2, 3 shares vest.")[0]:
    give_up("a plain amount changes too")
for words, amount in [
    ("The price is as in clause 3.1 and 2.0 tonnes are free.", "2.0 tonnes"),
    ("Subject to clause 2, 3 (Class A) shares vest.", "3 (Class A)"),
    ("Subject to clause 2, 3 above-ground tanks are removed.", "3 above-ground"),
]:
    got, warnings = story(words)
    cases.check(words, (got, warnings), amount in got)
cases.end()
