"""An outside author who only deleted what another inserted is not in the redline."""

from _peers import verdict
from _word import Doc, control, deleted, holders, inserted, p, settled, word_file

BODY = p("Pay", inserted(" now"), inserted(deleted(" in cash").replace("Bob", "Kim")), ".")
doc = Doc(word_file(BODY), **{"from": "Acme"})
redline, to_another = doc.send(since="received"), doc.export(to="Tarn", since="received", confirm=True)["docx"]
control(holders(redline, "Bob"))
texts = [Doc(settled(redline, accept)).text() for accept in (True, False)]
is_sound = texts == ["Pay now.\n", "Pay.\n"] and not doc.take(redline)["runs"] and not holders(to_another, "cash")
verdict(not all(holders(it, "Kim") for it in (redline, doc.send(since="original"))) or not is_sound)
