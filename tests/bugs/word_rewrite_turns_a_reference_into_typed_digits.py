"""Rewriting "Section 2 of this Agreement" to "of the Agreement" deletes the field, so it later cites the wrong clause."""

from _peers import verdict
from _word import Doc, bookmark, clause, control, field, word_file


def cited(ending):
    citing = clause("See Section ", field(r"REF fees \r \h", "2"), " of this Agreement.")
    doc = Doc(word_file(clause("Term. One year."), clause(bookmark("fees", "Fees. Pay them.")), citing))
    doc.replace("Section 2 of this Agreement", "Section 2 " + ending)
    doc.edit({"add_clause": {"text": "Scope. All.", "after": "1"}})
    print(doc.view().splitlines()[2:], doc.export()["warnings"])
    return doc.view()


control("See Section 3" in cited("of this Contract"))
verdict("See Section 3" not in cited("of the Agreement"))
