"""An outside author who only deleted what another inserted is not in the redline."""

# open: K46

from _peers import verdict
from _word import Doc, control, deleted, holders, inserted, p, word_file

BODY = p("Pay", inserted(" now"), inserted(deleted(" in cash").replace("Bob", "Kim")), ".")
redline = Doc(word_file(BODY), **{"from": "Acme"}).send(since="received")
control(holders(redline, "Bob"))
verdict(not holders(redline, "Kim"))
