"""A cross-reference to our Section 2 is replaced by a citation of a law's section 2. The digit stays the field, so a new clause
later changes the cited law, with no warning. Only the very form `2 of the Name`, as in the control, is told apart."""

from _peers import verdict
from _word import Doc, bookmark, clause, control, field, p, word_file

CITING = clause("Notice. Give notice under Section ", field("REF _Ref1 \\r \\h", "2"), " of this Agreement in time.")
FILE = word_file(clause("Scope. All."), clause(bookmark("_Ref1", "Fees. Pay.")), CITING, p("End."))


def stays(law):
    doc = Doc(FILE)
    doc.replace("Section 2 of this Agreement", law)
    control(law in doc.view())
    added = doc.edit({"add_clause": {"text": "Tax. None.", "after": "1"}})
    print(repr(law), "->", doc.view().splitlines()[3], added.get("warnings"), doc.export()["warnings"])
    return law in doc.view()


control(stays("Section 2 of the Securities Act"))
LAWS = "Section 2(a) of the Securities Act", "Section 2 of ERISA", "15 U.S.C. § 2", "Section 2 of Schedule A"
LAWS += "ERISA Section 2", "Schedule A, Section 2", "Sections 2 and 7 of the Code", "the Patents Act 1977, Section 2"
OURS = (
    "Section 2 of the Agreement",
    "Section 2 (Fees) hereof",
    "the Buyer's view of Section 2",
    "Section 2 or Schedule A",
)
verdict(not all(stays(it) for it in LAWS) or any(stays(it) for it in OURS))
