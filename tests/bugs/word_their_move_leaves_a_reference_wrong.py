"""The other side moves a cited clause, and their file says "Section 4". After the import the clause is number 4, the reference
says "Section 2" and has no target, and the import lists nothing. In the control they move another clause past it."""

from _peers import verdict
from _word import Doc, altered, bookmark, clause, control, field, p, r, told, word_file

TERM, FEES, LAST = (
    clause("Term is a year."),
    clause(bookmark("_Ref1", "Fees are due monthly.")),
    clause("This is the whole deal."),
)


def is_right(moved, number):
    cites = p("See Section ", field(r"REF _Ref1 \r \h", "2"), ".")
    doc = Doc(word_file(cites, TERM, FEES, clause("Law is English."), clause("Notices go by post."), LAST))
    theirs = altered(doc.send(), (moved, ""), (LAST, moved + LAST), (r("2"), r(number)))
    answer = told(doc.take(theirs))
    print(answer, f"\n  theirs {Doc(theirs).view()!r}\n  ours   {doc.view()!r}")
    return doc.view() == Doc(theirs).view() or bool(answer["not_applied"] or answer["warnings"])


control(is_right(TERM, "1"))
verdict(not is_right(FEES, "4"))
