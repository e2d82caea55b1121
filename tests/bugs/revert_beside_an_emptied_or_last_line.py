"""A restored clause or sentence runs into a lawyer's new one, where the agent left its line empty or the text has no last
line end. And a revert says nothing of a moved clause that is gone, or of its words in a sentence that was pasted over."""

from _engine import differs
from _lines import Text, listed
from _peers import verdict

FIRST, SECOND, HERS = "1.1 The Buyer pays within 30 days.", "1.2 Late sums bear interest.", "The Buyer may audit."
TEXT = f"## 1. Fees\n\n{FIRST}\n\n{SECOND}\n\n## 2. Law\n\n2.1 English law applies.\n\n## 3. End\n"


def emptied() -> bool:
    doc = Text(TEXT)
    run = doc.by_agent({"find": SECOND, "replace": ""})
    doc.keys("lawyer", doc.line(FIRST)[1], "\n\n" + HERS)
    doc.revert(run=run)
    return differs("an emptied line", doc.text(), TEXT.replace(SECOND, f"{HERS}\n\n{SECOND}"))


def last_line() -> bool:
    doc = Text(FIRST + " Tax is extra.")
    run = doc.by_agent({"find": "Tax is extra.", "replace": ""})
    doc.keys("lawyer", len(doc.text()), "\n\n" + HERS)
    doc.revert(run=run)
    return differs("no last line end", doc.text(), f"{FIRST} Tax is extra.\n\n{HERS}")


def moved_and_deleted() -> bool:
    doc = Text(TEXT)
    run = doc.by_agent({"move": {"at": TEXT.index(SECOND), "len": len(SECOND) + 2, "to": TEXT.index("## 3")}})
    start, end = (doc.text().index(heading) for heading in ["## 2", "## 3"])
    doc.edit("lawyer", start, end - start, "")
    return differs("a moved clause that is gone", ("unread", "") in listed(doc.revert(run=run)), True)


def pasted_over() -> bool:
    doc = Text(TEXT)
    run, now = doc.by_agent({"find": "30 days", "replace": "60 weeks"}), FIRST.replace("30 days", "60 weeks")
    doc.swap("lawyer", now, now.replace("Buyer", "Client"))
    return differs("pasted over", listed(doc.revert(run=run)), [("not_restored", "30 days"), ("copied", "60 weeks")])


verdict(any([emptied(), last_line(), moved_and_deleted(), pasted_over()]))
