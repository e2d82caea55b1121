"""A view is sent back with words beside a cross-reference changed, so that it reads like a typed citation elsewhere. The reference
becomes typed digits, and cites the wrong clause after a renumbering. Build 61867030 passes: the cause is `was_typed`."""

from _peers import verdict
from _word import Doc, bookmark, clause, control, field, word_file

FILE = word_file(
    clause("Scope."),
    clause(bookmark("a", "Fees.")),
    clause("Tax is due as set out in clause ", field("REF a \\r \\h", "2"), " of this Agreement."),
    clause("Help is paid in accordance with clause 2 of this Agreement."),
)


def is_stale(words):
    doc = Doc(FILE)
    read = doc.get("?view=markdown")
    doc.edit({"text": read["text"].replace("as set out in", words)}, base=read["version"])
    doc.cut("Scope.\n")
    print(repr(doc.view()))
    return f"Tax is due {words} clause 1 " not in doc.view()


control(not is_stale("as described under"))
verdict(is_stale("in accordance with"))
