"""`clause 2.1`, whose `2` is a reference and whose `.1` is typed, still cites 2.1 after a new 2.1, with no warning.
In the control all of it is typed."""

from _peers import verdict
from _word import Doc, bookmark, clause, control, field, word_file


def is_stale(two):
    doc = Doc(
        word_file(
            clause("Scope."), clause(bookmark("b", "Fees.")), clause("Tax.", level=1), clause("See clause ", two, ".1.")
        )
    )
    reply = doc.edit({"add_clause": {"text": "Levy.", "before": "2.1"}})
    print(repr(doc.view()), reply.get("warnings"))
    return "clause 2.1" in doc.view() and not reply.get("warnings")


control(not is_stale("2"))
verdict(is_stale(field("REF b \\r \\h", "2")))
