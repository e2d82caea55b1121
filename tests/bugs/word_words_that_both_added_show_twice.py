"""Their reply adds words that we have added since we sent the file. They show twice, with a warning."""

from _peers import verdict
from _word import Doc, altered, control, p, told, word_file

doc = Doc(word_file(p("Give notice in time.")))
sent = doc.send()
doc.replace("Give notice", "Give written notice")
control("unsettled_place" in told(doc.take(altered(sent, ("Give notice", "Give written notice"))))["warnings"])
verdict(doc.text() != "Give written notice in time.\n")
