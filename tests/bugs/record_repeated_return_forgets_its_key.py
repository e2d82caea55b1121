"""A keyed return that was answered `repeated` leaves no record of its key, so its retry can write runs and undo later work."""

from _peers import ok, token, verdict
from _word import Doc, P, altered, control, p, word_file

FILE = word_file(p("Pay in 30 days."), p("English law applies."))


def trial(colleague_first, stamped=True):
    doc = Doc(FILE)
    sent = doc.send()
    theirs = altered(sent if stamped else FILE, ("English", "Irish"))
    body = {"docx": theirs, "from": "Acme", "base": "sent", "key": "mail-1"}
    if colleague_first:
        saved = altered(theirs, ("<w:sectPr/>", '<w:sectPr w:rsidR="00A1B2C3"/>'))
        ok(P, token("bob"), doc.path + "/imports", {**body, "docx": theirs if stamped else saved})
    first = doc.post("/imports", **body)
    doc.replace("30", "45")
    doc.send()
    again = doc.post("/imports", **body)
    print("repeated:", first["repeated"], "then", again["repeated"], repr(doc.text()))
    return doc.text() != "Pay in 45 days.\nIrish law applies.\n" or again["version"] != first["version"]


control(not trial(False))
verdict(any([trial(True), trial(True, stamped=False)]))
