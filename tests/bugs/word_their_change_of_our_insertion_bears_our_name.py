"""The other side alters all of our tracked insertion in the XML. It returns as a tracked run that claims our name."""

from _peers import verdict
from _word import Doc, altered, control, p, told, word_file

doc = Doc(word_file(p("Pay in 30 days.")), **{"from": "Acme"})
doc.replace("30", "45")
print(answer := told(doc.take(altered(doc.send(since="received"), (">45<", ">90<")))))
control(doc.text() == "Pay in 90 days.\n")
verdict(answer["runs"] != [("Acme", "untracked")])
