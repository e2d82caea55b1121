"""A new item goes into clause 2. A letter that follows `clause 2` elsewhere is taken for one of its items and changed, with no
warning, although it is the citing sentence's own letter, or cites the list that it stands in. And a new item in that list no
longer moves the citation.

In the controls `clause 2` is not cited there.
"""

from _user import Cases, Firm, give_up

TEXT = "1. Scope. All work.\n\n2. Fees. Pay:\n\n(a) rent;\n\n(b) tax.\n\n3. Term. "
LIST = "It ends:\n\n(a) on notice;\n\n(b) subject to clause 2, paragraph (a) %s applies to renewals."
firm, cases = Firm(), Cases()


def story(words, before, wanted):
    doc = firm.new(f"{TEXT}{words}\n")
    reply = firm.edit(doc, {"add_clause": {"text": "fees;", "before": before}})
    got, warnings = firm.text(doc).split("Term. ")[1], reply.get("warnings")
    return (got, warnings), wanted in got or bool(warnings) and before == "3(a)"


for name, words, before, wanted in [
    ("own letter", "Buyer shall (a) pay under clause 2 (b) keep records and (c) sign.", "2(a)", "(b) keep"),
    ("of this clause", LIST % "of this clause", "2(a)", "paragraph (a) of this"),
    ("its own list", LIST % "of this clause", "3(a)", "paragraph (b) of this"),
    ("its own list, above", LIST % "above", "3(a)", "paragraph (b) above"),
]:
    if not story(words.replace("clause 2", "the law"), before, wanted)[1]:
        give_up("the control")
    cases.check(name, *story(words, before, wanted))
cases.end()
