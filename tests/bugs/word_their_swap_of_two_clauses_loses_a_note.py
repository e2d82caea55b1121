"""They swap two clauses, one with a footnote and one with a field. The import takes one object for the other, and loses the note."""

from _peers import verdict
from _word import Doc, altered, clause, field, note, notes, p, told, word_file

FIRST, SECOND = (
    clause("The Buyer pays the fee", note(1), " in May."),
    clause("The Seller pays the fee", field("MERGEFIELD Sum", " of 5"), " in June."),
)
doc = Doc(word_file(FIRST, SECOND, p("End."), footnotes=notes("Net of tax.")))
theirs = altered(doc.send(), (FIRST + SECOND, SECOND + FIRST))
print(told(doc.take(theirs)), repr(doc.view()))
verdict(doc.view() != Doc(theirs).view())
