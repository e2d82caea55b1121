"""A clause that a cross-reference cites is moved. In the redline its bookmark is only at the new place, so with all rejected the
reference leads to another clause. In the control another clause is moved past it."""

import xml.etree.ElementTree as ET

from _peers import verdict
from _word import BODY, Doc, W, bookmark, clause, control, field, p, parts, settled, word_file, words_of

FEES = "Fees are due monthly."
CLAUSES = [
    "Term is a year.",
    bookmark("_Ref1", FEES),
    "Law is English.",
    "Notices go by post.",
    "This is the whole deal.",
]


def targets(moved):
    doc = Doc(word_file(p("See Section ", field(r"REF _Ref1 \r \h", "2"), "."), *map(clause, CLAUSES)))
    doc.edit({"move": {"clause": moved}, "after": {"clause": "4"}})
    redline, found = doc.export(since="original")["docx"], []
    for accept in (True, False):
        root = ET.fromstring(parts(settled(redline, accept))[BODY])
        name = "".join(it.text for it in root.iter(W + "instrText")).split()[1]
        order = list(root.iter())
        start = next((it for it in root.iter(W + "bookmarkStart") if it.get(W + "name") == name), None)
        holds = lambda it: start is not None and (start in it.iter() or order.index(it) > order.index(start))
        found.append(next((words_of(it) for it in root.iter(W + "p") if holds(it)), None))
    print(f"moved {moved}: with all accepted the reference leads to {found[0]!r}, with all rejected to {found[1]!r}")
    return found


control(targets("1") == [FEES, FEES])
verdict(targets("2") != [FEES, FEES])
