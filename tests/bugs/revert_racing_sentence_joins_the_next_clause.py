"""One lawyer deletes a clause, selected from the end of the line above, while another adds a sentence to it. The
sentence is glued to the start of the next line: another clause's number, a table's cell, or the page header."""

from _lines import Text, Word, para, table
from _peers import need, verdict

FIRST, GONE, HERS = "1.1 Fees are due.", "1.2 Tax is extra.", "Duty is included."


def wrong(doc, end, following, races=True):
    base, at = doc.version(), doc.line(GONE)[1]
    doc.swap("lawyer", end + GONE, "")
    doc.edit("colleague", at if races else len(FIRST), 0, " " + HERS, base=base if races else doc.version())
    print(f"races {races}: {doc.text()!r}, marks {doc.marks()}")
    if isinstance(doc, Word):
        print(f"  exported body {doc.exported()!r}, header {doc.exported('header1')!r}")
    return following not in doc.text().split("\n")


def cases(races):
    body = para(FIRST) + para(GONE)
    return [
        wrong(Text(f"{FIRST}\n\n{GONE}\n\n## 2. Law\n"), "\n\n", "## 2. Law", races),
        wrong(Word(body + para("Law", 0)), "\n", "Law", races),
        wrong(Word(body), "\n", "Confidential", races),
        wrong(Word(body + table(["Rate", "100"]) + para("End")), "\n", "Rate", races),
    ]


need(not any(cases(False)), "the control, with no race")
verdict(any(cases(True)))
