"""An agent joins two clauses, and is reverted. A lawyer deletes the second one's words and presses Backspace. The undo
of the revert then adds an empty numbered clause, which shifts all later numbers."""

from _engine import differs
from _lines import Word, para
from _peers import need, verdict

GONE = "Tax is extra."


def wrong(joins):
    doc = Word(para("Fees are due.", 0) + para(GONE, 0) + para("English law applies.", 0))
    start = doc.line(GONE)[0]
    revert = doc.revert(run=doc.by_agent({"at": start - 1, "delete": int(joins), "insert": " "}))
    doc.swap("lawyer", GONE, "")
    doc.edit("lawyer", start - 1, 1, "")
    want = doc.get("?view=numbered")["text"]
    doc.undo(revert)
    differs(f"joins {joins}, marks {doc.marks()}", doc.get("?view=numbered")["text"], want)
    return "\n\n" in doc.text()


need(not wrong(False), "the control, where the agent only adds the space")
verdict(wrong(True))
