"""A return with `base: "sent"` is compared with what was last sent to anyone, not to its sender.

So an edit that only a second party was sent is undone, and shows as the first party's silent edit.
"""

from _peers import verdict
from _word import Doc, altered, control, p, told, word_file

FILE = word_file(p("Pay in 30 days."), p("English law applies."))


def trial(second_party, stamped=True):
    doc = Doc(FILE)
    sent = doc.send()
    doc.replace("30", "45")
    if second_party:
        doc.export(to="Our client")
    print(told(doc.take(altered(sent if stamped else FILE, ("English", "Irish")), base="sent")), repr(doc.text()))
    return doc.text() != "Pay in 45 days.\nIrish law applies.\n"


control(not trial(False))
verdict(any([trial(True), trial(True, stamped=False)]))
