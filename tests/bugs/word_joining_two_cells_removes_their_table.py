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


control(is_right(False))
verdict(not is_right("--control" not in sys.argv))
