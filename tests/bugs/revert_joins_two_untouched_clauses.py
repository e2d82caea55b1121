"""An agent adds a paragraph, and a lawyer deletes or moves it with one of its line ends. The revert of the agent then
joins the two clauses around it. In Word, a cell's value jumps into the next row, and the last clause into the header."""

from _engine import differs
from _lines import Text, Word, listed, para, table
from _peers import need, verdict

TEXT = "## 1. Fees\n\n1.1 The Buyer pays within 30 days.\n\n## 2. Law\n\n2.1 English law applies.\n\n## 3. Notices\n"
NEW = "The Buyer may audit the Supplier."


def markdown(trigger, paste=False):
    doc = Text(TEXT)
    run = doc.by_agent({"add_clause": {"text": NEW, "after": "1.1"}})
    start, end = doc.line(NEW)
    piece = doc.text()[start : end + 2]
    doc.edit("lawyer", start if trigger else start - 2, len(piece), "")
    need(doc.text() == TEXT, "the lawyer's deletion gives the first text")
    if paste:
        doc.edit("lawyer", TEXT.index("## 3."), 0, piece)
    report = listed(doc.revert(run=run))
    lines = [[line for line in text.split("\n") if line] for text in (doc.text(), TEXT)]
    return differs(f"Markdown, report {report}", *lines)


def word(trigger):
    doc = Word(para("Prices") + table(["Rate", "100 a day"], ["Term", "Six months"]) + para("End"))
    first = doc.get("?view=markdown")["text"]
    run = doc.by_agent({"find": "100 a day", "replace": "100 a day\nPlus expenses at cost"})
    start, end = doc.line("Plus expenses")
    doc.edit("lawyer", start if trigger else start - 1, end - start + 1, "")
    need(doc.get("?view=markdown")["text"] == first, "the lawyer's deletion gives the first table")
    report = listed(doc.revert(run=run))
    return differs(f"Word, report {report}", doc.get("?view=markdown")["text"], first)


def last_clause(trigger):
    doc = Word(para("General", 0) + para("Notices are in writing.", 1) + para("English law applies.", 1))
    first = doc.exported()
    run = doc.by_agent({"add_clause": {"text": NEW, "after": "1.2"}})
    start, end = doc.line(NEW)
    doc.edit("lawyer", start, end - start, "")
    doc.edit("lawyer", start - 1 if trigger else start, 1, "")
    need(doc.exported() == first, "the lawyer's deletion gives the first body")
    report = listed(doc.revert(run=run))
    return differs(f"Word, report {report}, header {doc.exported('header1')!r}", doc.exported(), first)


need(not any([markdown(False), word(False), last_clause(False)]), "the control, where she takes the other line end")
verdict(any([markdown(True), markdown(True, paste=True), word(True), last_clause(True)]))
