"""A row that a rewritten view leaves out stays, empty, if it has an empty cell or paragraph, and the next row can lose a cell. A clause
that it moves away from an empty paragraph leaves a bare number. The Markdown view lacks a row's last cell once its line is deleted."""

from _peers import verdict
from _word import Doc, cell, clause, p, row, shape, table, word_file

ROWS = [
    row("Term", "Meaning"),
    row("", "first item"),
    row("", "second item"),
    row("Staging", cell(p("For tests.") + p() + p("Masked data.") + p())),
    row("Help", ""),
    row("Setup", "Nil"),
    row("Nil", "Nil"),
    row("", "last item"),
]
faults = []


def around(rows):
    return Doc(word_file(p("Terms follow."), table(*rows), p(), p("The end.")))


def rewrite(doc, change):
    read = doc.get("?view=markdown")
    doc.edit({"text": change(read["text"])}, base=read["version"])
    return doc


def check(got, wanted):
    faults.append(got != wanted)
    if got != wanted:
        print(got, wanted, sep="\n")


for gone in range(1, len(ROWS)):
    line = around(ROWS).view("markdown").splitlines()[3 + gone]
    for new in ("item", "thing"):
        doc = rewrite(around(ROWS), lambda it, line=line, new=new: it.replace(line + "\n", "").replace("item", new))
        wanted = around([it.replace("item", new) for it in ROWS[:gone] + ROWS[gone + 1 :]])
        check(shape(doc.export()["docx"]), shape(wanted.export()["docx"]))

doc = Doc(word_file(clause("Fees."), clause("Cap."), clause("Term."), clause("Law."), p(), p("Signed.")))
rewrite(doc, lambda it: it.replace("4. Law.\n\n", "").replace("2. Cap.", "4. Law.\n\n2. Cap."))
check(doc.view(), "1. Fees.\n2. Law.\n3. Cap.\n4. Term.\n\nSigned.\n")

doc = around([ROWS[0], ROWS[5]])
doc.cut("Nil\n")
check(doc.view("markdown").splitlines()[4], "| Setup |  |")
check(rewrite(doc, lambda it: it.replace("end", "close")).text(), "Terms follow.\nTerm\nMeaning\nSetup\n\nThe close.\n")
print(f"{sum(faults)} of {len(faults)} were wrong")
verdict(any(faults))
