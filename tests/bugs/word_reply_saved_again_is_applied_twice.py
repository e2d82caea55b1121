"""A reply is imported. The same reply, only saved again, is refused with the advice to name its base. With the version that was
sent as its base, all its changes are made once more: 60 days become 6060. In the control the bytes are the same."""

from _peers import verdict
from _word import Doc, altered, control, deleted, inserted, p, r, word_file


def is_once(saves):
    doc = Doc(word_file(p("Pay in 30 days."), p("End.")))
    changed = r("Pay in ") + deleted("30") + inserted("60") + r(" days.") + inserted(" No interest.")
    theirs = altered(doc.send(), (r("Pay in 30 days."), changed))
    doc.take(theirs)
    again = altered(theirs, ("<w:sectPr/>", '<w:sectPr w:rsidR="00A1B2C3"/>')) if saves else theirs
    status, answer = doc.attempt("/imports", docx=again, base="sent", **{"from": "Acme"})
    print(
        status,
        "repeated:",
        answer.get("repeated"),
        [it["message"] for it in answer.get("warnings", [])],
        repr(doc.text()),
    )
    return doc.text() == "Pay in 60 days. No interest.\nEnd.\n"


control(is_once(False))
verdict(not is_once(True))
