"""The other side adds words to the Word file of a Markdown document. They are stored without escapes, so the next redline against
`received`, with all accepted, has other words than their file. The control's words have no signs."""

from _peers import verdict
from _word import Doc, altered, control, inserted, lines, r, settled


def is_kept(words):
    doc = Doc(text="# Terms\n\nEach sheet is 2*3 feet and is paid for.\n")
    theirs = altered(doc.send(), ("paid for.</w:t></w:r>", "paid for</w:t></w:r>" + inserted(r(words)) + r(".")))
    doc.take(theirs)
    got = lines(settled(doc.send(since="received"), True))
    print(f"theirs {lines(theirs)[1]!r}, ours with all accepted {got[1]!r}")
    return got == lines(theirs)


control(is_kept(" under Section 4(b)"))
verdict(not all(is_kept(it) for it in (" under Section [4](b)", " by the __th day of 20__", " as if it were 4*5")))
