"""A quote joins the two cells of a Word table's only row. Release 0.6.0 refused that with `read_only`, as word.md says. Now it is
saved with no warning, and the table is gone from the export. The control changes a word in one cell."""

import sys

from _peers import verdict
from _word import BODY, Doc, cell, control, p, parts, row, table, word_file


def is_right(trigger):
    doc = Doc(word_file(p("Fees."), table(row(cell("Hosting"), cell("Monthly"))), p("Signed here.")))
    edit = (
        {"find": "Hosting\nMonthly", "replace": "Hosting Monthly"}
        if trigger
        else {"find": "Monthly", "replace": "Weekly"}
    )
    print(doc.attempt("/edits", edits=[edit]))
    return "<w:tbl>" in parts(doc.send())[BODY]


def keeps_its_row():
    """A whole text joins the cells of a row between two others."""
    doc = Doc(
        word_file(p("Fees."), table(row("Item", "When"), row("Hosting", "Monthly"), row("Help", "Weekly")), p("End."))
    )
    read = doc.get()
    doc.attempt("/edits", base=read["version"], edits=[{"text": read["text"].replace("Hosting\n", "Hosting ")}])
    return parts(doc.send())[BODY].count("<w:tr>") == 3


def is_refused(cells, joined):
    doc = Doc(word_file(p("Fees."), table(row(*cells), row("Support", "Yearly")), p("End.")))
    return doc.attempt("/edits", edits=[{"find": "\n".join(cells), "replace": joined}])[0] == 409


JOINS = [(("☒", "Yes"), "☒ Yes"), (("Hosting", "Monthly"), "Hosting is monthly")]
control(is_right(False))
verdict(
    "--control" not in sys.argv and not (is_right(True) and keeps_its_row() and all(is_refused(*it) for it in JOINS))
)
