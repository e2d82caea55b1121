"""The other side moves a clause with its small table past longer clauses. The import keeps the table and retypes all that it
passed: an untouched footnote is deleted, and an untouched table ends up under another clause. The control's clause has no table."""

from _peers import verdict
from _word import Doc, altered, clause, control, holders, note, notes, row, shape, table, told, word_file

PRICES, PEOPLE = table(row("Item", "Price"), row("Boat", "$100")), table(row("Name", "Role"), row("Ann", "Owner"))
LAW, LAST = (
    clause("The law is that of England, whose courts alone may hear a dispute.", note(1)),
    clause("This is the whole deal."),
)


def is_right(moved, *passed):
    doc = Doc(word_file(clause("Term is a year."), moved, *passed, LAST, footnotes=notes("But see the treaty.")))
    sent = doc.send()
    theirs = altered(sent, (moved, ""), (LAST, moved + LAST))
    answer, ours = told(doc.take(theirs)), doc.export()["docx"]
    kept = bool(holders(ours, "the treaty")) == bool(holders(sent, "the treaty"))
    print(f"{answer}\n  theirs {shape(theirs)}\n  ours   {shape(ours)}\n  notes kept: {kept}")
    return kept and shape(ours) in (shape(theirs), shape(sent))


FEES, SIGNERS, POST = clause("Fees are these:"), clause("These may sign:"), clause("Notices go by post.")
control(is_right(FEES, LAW, POST))
verdict(not all([is_right(FEES + PRICES, LAW, POST), is_right(FEES + PRICES, SIGNERS, PEOPLE, POST)]))
