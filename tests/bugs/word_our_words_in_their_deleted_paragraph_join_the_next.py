"""Their reply deletes a paragraph that we have edited since. Our words stay, joined to the next paragraph."""

from _peers import verdict
from _word import Doc, altered, control, p, word_file

doc = Doc(word_file(p("Rent is due monthly."), p("No pets are allowed."), p("English law applies.")))
theirs = altered(doc.send(), (p("No pets are allowed."), ""))
doc.replace("No pets", "No large pets")
doc.take(theirs)
print(repr(doc.text()))
control("large" in doc.text())
verdict("English law applies." not in doc.text().splitlines())
