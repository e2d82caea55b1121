"""The Markdown view reads a struck-through 30 before 60 as 3060, and prints a note whose reference was deleted."""

from _peers import verdict
from _word import Doc, note, notes, p, r, word_file

BODY = p("Pay in ", r("30", "<w:strike/>"), "60 days."), p("The cap is low.", note(1))
doc = Doc(word_file(*BODY, footnotes=notes("Save for fraud.")))
doc.cut("\ufffc")
read, view = doc.get(), doc.view("markdown")
doc.edit({"text": view.replace("days", "weeks")}, base=read["version"])
print(repr(view), repr(doc.text()))
verdict(view != "Pay in ~~30~~60 days.\n\nThe cap is low.\n" or doc.text() != read["text"].replace("days", "weeks"))
