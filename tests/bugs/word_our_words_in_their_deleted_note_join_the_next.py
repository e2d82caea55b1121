"""Their reply deletes a footnote that we have added to since. Our words go out as the start of the next footnote."""

from _peers import verdict
from _word import Doc, altered, lines, note, notes, p, word_file

doc = Doc(
    word_file(p("Rent is due.", note(1)), p("Interest runs.", note(2)), footnotes=notes("In advance.", "By law."))
)
theirs = altered(doc.send(), (note(1), ""))
doc.replace("In advance.", "In advance. Later words.")
doc.take(theirs)
print(found := lines(doc.export()["docx"], "word/footnotes.xml"))
verdict(found != [" By law."])
