"""After `add_clause`, the typed part of a citation that begins with a live reference neither follows nor gets a warning:
"Sections 2 and 3" becomes "Sections 3 and 3", and "Section 2.1(b)" names another item. In the control all of it is typed."""

from _peers import verdict
from _word import Doc, bookmark, clause, control, field, word_file

REST = [clause(bookmark("_Ref2", "Cap", 2)), clause(bookmark("_Ref21", "It covers:"), level=1)]
REST += [clause("loss; and", level=2), clause("costs.", level=2), clause("Law")]
CASES = [
    ("Sections ", "2", " and 3", {"after": "1"}, "Sections 3 and 4"),
    ("Section ", "2.1", "(b)", {"before": "2.1(a)"}, "Section 2.1(c)"),
]


def is_right(is_live, lead, number, rest, place, wanted) -> bool:
    first = field(rf"REF _Ref{number.replace('.', '')} \r \h", number) if is_live else number
    doc = Doc(word_file(clause("Fees. See " + lead, first, rest + "."), *REST))
    said = doc.edit({"add_clause": {"text": "Tax", **place}}).get("warnings", []) + doc.export()["warnings"]
    print(doc.view().splitlines()[0], said)
    return wanted in doc.view() or bool(said)


control(all(is_right(False, *it) for it in CASES))
verdict(not all(is_right(True, *it) for it in CASES))
