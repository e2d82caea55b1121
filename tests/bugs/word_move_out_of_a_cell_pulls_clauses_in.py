"""A lawyer moves the only line of a table's last cell down past three clauses. It stays in its cell, and the three untouched
clauses go into that cell with it. In the control the cell has a second line."""

from _peers import verdict
from _word import Doc, cell, clause, control, p, row, shape, table, word_file

MOVED, CLAUSES = (
    "Prices exclude tax.",
    ["Term is a year.", "Law is English.", "Notices go by post.", "This is the whole deal."],
)


def is_right(*more):
    doc = Doc(
        word_file(table(row("Item", "Remark"), row("Boat", cell(p(MOVED) + "".join(more)))), *map(clause, CLAUSES))
    )
    status, _ = doc.attempt("/edits", edits=[{"move": {"find": MOVED}, "after": {"find": CLAUSES[2]}}])
    got = shape(doc.export()["docx"])
    print(status, got)
    return all(it in got for it in CLAUSES)


control(is_right(p("Delivery is free.")))
verdict(not is_right())
