"""In a Word document, a lawyer presses Enter at the end of a clause that an agent added, and types. Her paragraph takes
the place and format of the line after it: the page header, the next table cell, or a heading."""

from _lines import Word, listed, para, table
from _peers import need, verdict

BODY = (
    para("Fees", 0)
    + para("The Buyer pays within 30 days.", 1)
    + para("Service", 0)
    + para("The Supplier works with care.", 1)
    + table(["Rate", "100 a day"], ["Term", "Six months"])
    + para("Law", 0)
    + para("English law applies.", 1)
)
NEW, HERS = "The Buyer may audit the Supplier.", "Nothing limits liability for fraud."


def place(doc, words):
    one = doc.paragraph(words)
    return one["part"], one["cell"], one["level"]


def misplaced(after, above):
    doc = Word(BODY)
    run = doc.by_agent({"add_clause": {"text": NEW, "after": after}}) if above == NEW else None
    want = place(doc, above)
    doc.keys("lawyer", doc.line(above)[1], "\n" + HERS)
    typed = place(doc, HERS)
    report = listed(doc.revert(run=run)) if run else None
    got, goes_out = place(doc, HERS), HERS in doc.exported()
    print(f"Enter after {above!r}: want {want}, typed {typed}, after the revert {got}, report {report}")
    print(f"  in the exported body: {goes_out}; exported header: {doc.exported('header1')!r}")
    return typed != want or got != want or not goes_out


need(not misplaced("3.1", "English law applies.") and not misplaced("1.1", "The Buyer pays"), "the control")
verdict(any([misplaced("3.1", NEW), misplaced("1.1", NEW)]))
