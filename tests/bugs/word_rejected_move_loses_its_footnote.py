"""A lawyer moves a clause that has a footnote, and sends the redline. The other side rejects all, so their file is the original.
Its import deletes the footnote, and lists it as a new note of theirs. In the control the moved clause has none."""

from _peers import verdict
from _word import Doc, clause, control, holders, note, notes, settled, told, word_file

CLAUSES = (
    clause("Term is a year.", note(1)),
    clause("Fees are due."),
    clause("The law is that of England."),
    clause("Notices go by post."),
)


def is_kept(moved):
    doc = Doc(word_file(*CLAUSES, clause("This is the whole deal."), footnotes=notes("Unless ended early.")))
    doc.edit({"move": {"clause": moved}, "after": {"clause": "4"}})
    theirs = settled(doc.send(since="original", confirm=True), False)
    control("[1] Unless ended early." in Doc(theirs).view(), "their file lacks the note")
    print(told(doc.take(theirs)), repr(doc.view()))
    return bool(holders(doc.export()["docx"], "Unless ended early."))


control(is_kept("2"))
verdict(not is_kept("1"))
