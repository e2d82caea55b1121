"""A word is typed into a paragraph while someone deletes it. It stays as a paragraph of its own, and no place is marked."""

from _engine import differs
from _lines import Text, Word, para
from _peers import need, verdict

LINES, faults = ["Fees are due.", "Tax is extra.", "Law applies."], []
for doc in [Text("\n".join(LINES) + "\n"), Word("".join(para(line, 0) for line in LINES))]:
    base = doc.version()
    doc.swap("lawyer", "Tax is extra.\n", "")
    doc.swap("colleague", "", "not ", before="Tax is ", base=base)
    need(doc.text().startswith("Fees are due.\nnot \nLaw applies.\n"), "her word has its line")
    places = [(one["kind"], one["text"]) for one in doc.get("/places")["places"]]
    faults.append(differs("the marks", places, [("stranded", "not")]) or doc.marks() == 0)
verdict(any(faults))
