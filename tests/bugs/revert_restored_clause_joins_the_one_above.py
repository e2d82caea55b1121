"""An agent deletes a clause. A lawyer deletes the next one: she selects its words and presses Backspace twice. The revert
of the agent brings its clause back inside the clause above, leaves an empty numbered one, and reports nothing."""

from _engine import differs
from _lines import Word, listed, para
from _peers import need, verdict

CLAUSES = [
    "The Buyer pays within 30 days.",
    "Late sums bear interest.",
    "Notices are in writing.",
    "English law applies.",
]


def body(clauses):
    return para("General", 0) + "".join(para(words, 1) for words in clauses)


def wrong(backspace):
    want = Word(body(CLAUSES[:2] + CLAUSES[3:])).get("?view=numbered")["text"]
    doc = Word(body(CLAUSES))
    run = doc.by_agent({"clause": "1.2", "text": ""})
    start, end = doc.line("Notices")
    doc.edit("lawyer", start, end - start, "")
    doc.edit("lawyer", start - 1 if backspace else start, 1, "")
    report = listed(doc.revert(run=run))
    return differs(f"report {report}", doc.get("?view=numbered")["text"], want)


need(not wrong(False), "the control, where her second key is Delete")
verdict(wrong(True))
