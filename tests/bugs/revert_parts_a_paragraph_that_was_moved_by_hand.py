"""A lawyer cuts a paragraph's words, erases their line and pastes them into a new one. Reverts then tear it."""

from _engine import differs
from _lines import Text, Word, para
from _peers import verdict

LINES = ["Fees", "Tax is extra. So is duty.", "Pay now.", "Law", "Ohio law applies.", "No jury sits."]
TAX, faults = "Tax is extra.", []


def word():
    return Word("".join(para(line, int(line.endswith("."))) for line in LINES))


def move_by_hand(doc, words, after):
    start = doc.line(words)[0]
    doc.edit("lawyer", start, len(words), "")
    doc.edit("lawyer", start - 1, 1, "")
    end = doc.line(after)[1]
    doc.edit("lawyer", end, 0, "\n")
    return doc.edit("lawyer", end + 1, 0, words)["run"]


for doc in [Text("\n".join(LINES) + "\n"), word()]:
    agent = doc.by_agent({"at": doc.text().index(" So"), "delete": len(" So is duty."), "insert": ""})
    mover = move_by_hand(doc, TAX, "Ohio")
    doc.revert(run=agent)
    faults.append(
        differs("its last sentence returns", doc.text().split("\n")[:6], [LINES[n] for n in (0, 2, 3, 4, 1, 5)])
    )
    start, end = doc.line(TAX)
    doc.edit("colleague", start, end + 1 - start, "")
    doc.revert(run=mover)
    faults.append(differs("it stays deleted", doc.text().split("\n")[:5], LINES[:1] + LINES[2:]))

for words, after in [(LINES[1], "Ohio"), (LINES[1], "Law"), ("Law", "Ohio")]:
    doc = word()
    move_by_hand(doc, words, after)
    faults.append(differs("its level", doc.paragraph(words)["level"], doc.paragraph(after)["level"]))
    faults.append(differs("the export", doc.exported().split("\n")[:6], doc.text().split("\n")[:6]))
verdict(any(faults))
