"""They delete the last words of a bold phrase of a Markdown document, and our next file shows its asterisks."""

from _peers import verdict
from _word import Doc, altered, control, lines, told


def is_as_theirs(left):
    doc = Doc(text="The fee is **wholly and promptly** refundable.\n")
    theirs = altered(doc.send(), ("wholly and promptly", left))
    said = told(doc.take(theirs))
    ours = lines(doc.send(since="received"))
    print(ours, said)
    return ours[0].split() == lines(theirs)[0].split()


control(is_as_theirs("wholly promptly"))
verdict(not is_as_theirs("wholly"))
