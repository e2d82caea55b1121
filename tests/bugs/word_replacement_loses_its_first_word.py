"""In an automatically numbered paragraph, a replacement's first word is dropped if it reads as that number."""

from _peers import verdict
from _word import LEVEL, Doc, clause, control, word_file

LETTERS = (
    f'<w:abstractNum w:abstractNumId="0">{LEVEL % (0, "upperLetter", "%1.")}</w:abstractNum>'
    '<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>'
)
GOODS = word_file(clause("4 servers"), clause("6 routers"), clause("9 racks"))
RECITALS = word_file(clause("The Supplier may assign."), clause("Buyer agrees."), numbering=LETTERS)


def is_exact(file, find, replace):
    doc = Doc(file)
    before = doc.text()
    doc.replace(find, replace)
    print(f"{find!r} -> {replace!r}: {doc.view()!r}")
    return doc.text() == before.replace(find, replace)


control(is_exact(GOODS, "6 routers", "5 routers") and is_exact(RECITALS, "The Supplier", "Any Supplier"))
got = [
    is_exact(GOODS, "6 routers", "2 routers"),
    is_exact(GOODS, "9", "3"),
    is_exact(RECITALS, "The Supplier", "A Supplier"),
]
verdict(not all(got))
