"""A `rewrite` of a Word document's view deletes its page breaks, or writes Markdown's signs into the contract."""

import re

from _contracts import contracts
from _peers import verdict
from _word import Doc, cell, clause, control, p, r, row, table, word_file

FEES = ("Pay ", r("500", "<w:b/>"), " * 2 in 30 days if sales are ", r("£", '<w:rFonts w:ascii="Symbol"/>'), " 9.")
BREAK = '<w:r><w:br w:type="page"/></w:r>'
GRID = table(row("Item", cell(p("Fee", "<w:r><w:br/></w:r>", "net") + p() + p("a | b"))), row("", ""), row("Hire", ""))
HEADING = p("Terms", props='<w:outlineLvl w:val="0"/>')
faults = []


def rewritten(doc: Doc, view: str, old: str, new: str, name: str = "") -> str:
    seen = doc.get(f"{name and '/clauses/' + name}?{view and 'view=' + view}")
    control(old in seen["text"], f"{old} is not in {seen['text']}")
    more = {"clause": name, "read": {it: seen["clause"][it] for it in ("at", "len")}} if name else {}
    doc.edit({"text": seen["text"].replace(old, new), **more}, base=seen["version"])
    return doc.text()


def check(title: str, got: str, wanted: str) -> None:
    faults.append(got != wanted)
    if got != wanted:
        print(title, [(a, b) for a, b in zip(got.split("\n"), wanted.split("\n"), strict=False) if a != b][:2])


for first in (p, clause):
    file = word_file(HEADING, first(*FEES), p(), GRID, p("# of staff"), p(BREAK), first(BREAK, "Schedule"))
    before = Doc(file).text()
    control(rewritten(Doc(file), "", "30", "45") == before.replace("30", "45"))
    for view in ("numbered", "markdown"):
        for old, new in [
            ("30", "2*45, [***] or [***], a*b*c"),
            ("500", "600"),
            ("net", "gross"),
            ("staff", "people"),
            ("Terms", "Rules"),
        ]:
            for name in ["", "1"][: 1 + (first is clause and old != "Terms")]:
                check(f"{view} {name} {old}", rewritten(Doc(file), view, old, new, name), before.replace(old, new))
    for old, new, was, now in [
        ("|  |  |", "|  | Free |", "b\n\n\n", "b\n\nFree\n"),
        ("| Hire |  |", "|  | **Let** |", "Hire\n\n", "\nLet\n"),
        ("| Hire |  |\n", "", "Hire\n\n", ""),
        ("staff\n", "staff\n\nAnd *more*.\n", "staff\n", "staff\nAnd more.\n"),
    ]:
        check(f"{old} to {new}", rewritten(Doc(file), "markdown", old, new), before.replace(was, now))

LIST = word_file(clause("Fees."), clause("Cap."), clause("Law."))
for old, new, wanted in [
    ("2. Cap.\n\n", "", "Fees.\nLaw.\n"),
    ("2. Cap.\n\n3. Law.", "3. Law.\n\n2. Cap.", "Fees.\nLaw.\nCap.\n"),
    ("\n", "\r\n", "Fees.\nCap.\nLaw.\n"),
]:
    check(f"{old} to {new}", rewritten(Doc(LIST), "markdown", old, new), wanted)

for title, docx, rng in contracts(4):
    for view in ("numbered", "markdown"):
        doc = Doc(docx)
        before, seen = doc.text(), doc.view(view)
        words = [it for it in re.findall(r"[A-Za-z]\w+ ", before) if before.count(it) == seen.count(it) == 1]
        word = rng.choice(words or [""])
        check(
            f"{title}, {view}", rewritten(doc, view, word, word and "Other "), before.replace(word, word and "Other ")
        )
print(f"{sum(faults)} of {len(faults)} were wrong")
verdict(any(faults))
