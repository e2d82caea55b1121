"""A Markdown list that has `1.` on every item goes out as 1, 2, 3. They add clause 4, with no other change. The import reports
nothing, and the next file to them numbers the clauses 1, 1, 1, 4."""

from _peers import verdict
from _word import THEIRS, Doc, altered, control, inserted, lines, p, settled, told


def is_right(*numbers):
    words = ("Fees are due.", "The term is a year.", "Notice ends clause 2.")
    doc = Doc(text="Terms\n\n" + "".join(f"{n}. {it}\n" for n, it in zip(numbers, words, strict=True)))
    new = p(inserted("4. Audits are allowed."), props=f"<w:rPr><w:ins {THEIRS}/></w:rPr>")
    reply = altered(doc.send(), ("<w:sectPr", new + "<w:sectPr"))
    said, theirs, ours = told(doc.take(reply)), lines(settled(reply, True)), lines(doc.send())
    print(said, theirs, ours, sep="\n  ")
    return theirs == ours


control(is_right(1, 2, 3))
verdict(not is_right(1, 1, 1))
