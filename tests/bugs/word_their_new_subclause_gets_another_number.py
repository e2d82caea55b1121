"""The other side adds the first sub-clause, 2.1, to the last clause. It comes in with the look of its neighbour, so without its
number, and nothing is listed. In the control the document already has a sub-clause."""

from _peers import verdict
from _word import THEIRS, Doc, altered, clause, control, inserted, p, told, word_file

END = p("Signed by both.")
NEW = clause(inserted("But not in August."), level=1).replace("</w:pPr>", f"<w:rPr><w:ins {THEIRS}/></w:rPr></w:pPr>")


def is_right(*more):
    doc = Doc(word_file(clause("Term is a year."), *more, clause("Fees are due monthly."), END))
    theirs = altered(doc.send(), (END, NEW + END))
    answer = told(doc.take(theirs))
    print(answer, f"\n  theirs {Doc(theirs).view()!r}\n  ours   {doc.view()!r}")
    return doc.view() == Doc(theirs).view() or bool(answer["not_applied"])


control(is_right(clause("It renews.", level=1)))
verdict(not is_right())
