"""A view is sent back with a line reworded whose typed `(a)` is also another line's automatic number. The first loses it, and the
second has it twice."""

from _peers import verdict
from _word import Doc, clause, p, word_file

FILE = word_file(
    clause("Fees"),
    p("(a) rent is due monthly;"),
    clause("Cap", level=1),
    clause("losses are due to be capped.", level=2),
)


def is_wrong(old: str, new: str) -> bool:
    doc = Doc(FILE)
    text = doc.view().replace(old, new)
    doc.edit({"text": text}, base=doc.get()["version"])
    print(repr(doc.view()))
    return doc.view() != text


verdict(any([is_wrong("monthly", "yearly"), is_wrong("capped", "shared"), is_wrong("due", "bound")]))
