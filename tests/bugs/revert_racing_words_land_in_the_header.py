"""A lawyer adds a sentence to the last clause of a Word document while an agent deletes that clause. Her words have no line
end left, and begin the page header. The place is marked."""

from _lines import Word, para
from _peers import verdict

LAST, HERS = "English law applies.", "The courts of London decide."
doc = Word(para("General", 0) + para("Notices are in writing.", 1) + para(LAST, 1))
base, end = doc.version(), doc.line(LAST)[1]
doc.by_agent({"clause": "1.2", "text": ""})
doc.edit("lawyer", end, 0, " " + HERS, base=base)
print(f"body {doc.exported()!r}, header {doc.exported('header1')!r}")
verdict(HERS not in doc.exported())
