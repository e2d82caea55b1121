"""A letter is typed into a paragraph and erased again, while someone deletes that. An empty paragraph stays."""

from _engine import differs
from _lines import Text, Word, para
from _peers import verdict

LINES, faults = ["Fees are due.", "Tax is extra.", "Law applies."], []
CELL = f"<w:tbl><w:tr><w:tc>{para(LINES[0])}{para(LINES[1])}</w:tc></w:tr></w:tbl>{para(LINES[2])}"
for doc, cut in [
    (Text("\n".join(LINES) + "\n"), "Tax is extra.\n"),
    (Word("".join(para(line, 0) for line in LINES)), "Tax is extra.\n"),
    (Word(CELL), "\nTax is extra."),
]:
    base, end = doc.version(), doc.line("Tax")[1]
    doc.swap("lawyer", cut, "")
    read = doc.exported if isinstance(doc, Word) else doc.text
    wanted = read()
    typed = doc.edit("colleague", end, 0, "D", base=base)
    doc.edit("colleague", end, 1, "", base=typed["version"])
    faults.append(differs("after a letter", read(), wanted))
    typed = doc.edit("other", end, 0, " D", base=base)
    doc.edit("other", end, 2, "", base=typed["version"])
    faults.append(differs("after a word", read(), wanted) or wanted != "Fees are due.\nLaw applies.\n")
verdict(any(faults))
