"""An agent deletes the last clause of a Word document. A lawyer adds a paragraph after that clause, either at the same
time, or between a revert of the agent and its undo. Her paragraph ends up in the page header."""

from _lines import Word, para
from _peers import need, verdict

LAST, HERS = "English law applies.", "Nothing limits liability for fraud."
BODY = para("General", 0) + para("Notices are in writing.", 1) + para("The Buyer pays on time.", 1) + para(LAST, 1)


def lost(clause, race):
    doc = Word(BODY)
    base, end = doc.version(), doc.line(LAST)[1]
    run = doc.by_agent({"clause": clause, "text": ""})
    if race:
        doc.edit("lawyer", end, 0, "\n" + HERS, base=base)
    else:
        revert = doc.revert(run=run)
        doc.keys("lawyer", end, "\n" + HERS)
        doc.undo(revert)
    body = doc.exported()
    print(f"{clause} deleted, race {race}: body {body!r}, header {doc.exported('header1')!r}, {doc.marks()} spots")
    return HERS not in body


need(not lost("1.1", True) and not lost("1.1", False), "the control, where the agent deletes another clause")
verdict(any([lost("1.3", True), lost("1.3", False)]))
