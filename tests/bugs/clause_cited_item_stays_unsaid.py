"""After a renumbering, usual citations of an item or of several clauses name other text, with no warning."""

from _peers import ok
from _user import Cases, Firm, give_up

DUTIES = (
    "1. Scope. Supplier delivers.\n\n2. Duties. Buyer shall:\n\n(a) pay;\n\n(b) insure; and\n\n(c) report.\n\n3. End. "
)
ITEM, CLAUSE = {"text": "sign;", "before": "2(a)"}, {"text": "Audit. Buyer may audit.", "after": "1"}
firm, cases = Firm(), Cases()


def story(words, new):
    doc = firm.new(f"{DUTIES}{words}\n")
    reply = firm.edit(doc, {"add_clause": new})
    got = firm.text(doc).split("End. ")[1][:-1]
    return (got, reply.get("warnings")), got != words or bool(reply.get("warnings"))


if story("Clause 2(b) survives.", ITEM)[0][0] != "Clause 2(c) survives.":
    give_up("a plain citation does not follow")
for words, new in [
    ("Paragraph (b) of clause 2 survives.", ITEM),
    ("Clause 2 (b) survives.", ITEM),
    ("Clause 2, paragraph (b), survives.", ITEM),
    ("The following clauses survive: 1 (Scope) and 2 (Duties).", CLAUSE),
]:
    cases.check(words, *story(words, new))

doc = firm.new(
    "1. Seller shall:\n\n(a) test;\n\n(b) ship, subject to paragraph (a).\n\n2. Buyer shall:\n\n(a) pay;\n\n(b) sign.\n"
)
move = {"move": {"clause": "1(b)"}, "after": {"clause": "2(a)"}}
reply = ok(firm.peer, firm.agent, doc + "/edits", {"edits": [move], "renumber": True})
cases.check(
    "an item moves to another list", firm.text(doc), "paragraph (a)" not in firm.text(doc) or reply.get("warnings")
)
cases.end()
